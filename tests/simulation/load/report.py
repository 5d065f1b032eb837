"""Divides a run into windows, and prints the figures of each. A request counts where it started."""

import asyncio
import collections
import math
from dataclasses import dataclass

from tests.simulation.load.ring import FULL_PEER_COUNT

WINDOW_DURATION = 10.0
LATENCY_TARGET = 0.3


@dataclass(frozen=True)
class Window:
    phase: str
    start_time: float
    end_time: float
    handshake_count: int
    core_count: float  # Scaled to the full peer count.
    link_counts: list  # Of each peer, at the window's end.

    def select_samples(self, samples):
        return [
            sample for sample in samples if self.start_time <= sample.start_time < self.end_time
        ]


class Recorder:
    def __init__(self, exchange, layout):
        self.windows = []
        self._exchange = exchange
        self._layout = layout

    async def record_phase(self, phase, duration):
        """Wait for `duration` seconds, and return the windows into which that was divided."""
        exchange, scheduler, layout = self._exchange, self._exchange.scheduler, self._layout
        window_count = max(1, round(duration / WINDOW_DURATION))
        for _ in range(window_count):
            start_time, handshake_count = scheduler.now, exchange.fabric.handshake_count
            cpu_time = self._sum_cpu_time()
            await asyncio.sleep(duration / window_count)
            cores = (self._sum_cpu_time() - cpu_time) / (scheduler.now - start_time)
            window = Window(
                phase,
                start_time,
                scheduler.now,
                exchange.fabric.handshake_count - handshake_count,
                cores / layout.cost_factor * FULL_PEER_COUNT / layout.peer_count,
                [len(node.network.connections) for node in exchange.nodes.values()],
            )
            self.windows.append(window)
        return self.windows[-window_count:]

    def format_table(self, queries=(), writes=()):
        regions = sorted({host.region for host in self._exchange.hosts})
        header = ["phase", "time", "queries/s", "p99 ms by region", "miss % by region", "in time %"]
        header += ["resent %", "2nd round %", "contacted", "write p99, max ms", "handshakes"]
        rows = [[*header, "links mean, max", "cores"]]
        for window in self.windows:
            row = [window.phase, f"{window.start_time - self.windows[0].start_time:.0f}"]
            row += _format_queries(window, window.select_samples(queries), regions)
            latencies = [sample.latency for sample in window.select_samples(writes)]
            row.append(" ".join(_format_percentile(latencies, share) for share in (0.99, 1.0)))
            links = window.link_counts
            row += [str(window.handshake_count), f"{sum(links) / len(links):.0f} {max(links)}"]
            rows.append([*row, f"{window.core_count:.0f}"])
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        lines = [" | ".join(map(str.rjust, row, widths)) for row in rows]
        if misses := collections.Counter(sample.miss for sample in queries if sample.miss):
            lines.append("misses: " + " ".join(f"{name}={n}" for name, n in sorted(misses.items())))
        return "\n".join(lines)

    def _sum_cpu_time(self):
        return sum(process.cpu_time for process in self._exchange.scheduler.processes)


def count_timely_answers(samples):
    return sum(sample.miss is None and sample.latency <= LATENCY_TARGET for sample in samples)


def _format_queries(window, samples, regions):
    """A percentile is that of the complete answers."""
    if not samples:
        return 7 * ["-"]
    by_region = [[sample for sample in samples if sample.region == region] for region in regions]
    answers = [sample for sample in samples if sample.miss is None]
    percentiles = [
        _format_percentile([sample.latency for sample in samples if sample.miss is None], 0.99)
        for samples in by_region
    ]
    return [
        f"{len(samples) / (window.end_time - window.start_time):.0f}",
        " ".join(text.rjust(4) for text in percentiles),
        " ".join(
            _format_mean([100 * bool(s.miss) for s in samples]).rjust(5) for samples in by_region
        ),
        f"{100 * count_timely_answers(samples) / len(samples):.1f}",
        _format_mean([100 * bool(sample.resend_count) for sample in samples]),
        _format_mean([100 * (sample.round_count > 1) for sample in answers]),
        _format_mean([sample.contacted_count for sample in answers]),
    ]


def _format_percentile(latencies, share):
    if not latencies:
        return "-"
    return f"{1000 * sorted(latencies)[math.ceil(share * len(latencies)) - 1]:.0f}"


def _format_mean(values):
    return f"{sum(values) / len(values):.1f}" if values else "-"
