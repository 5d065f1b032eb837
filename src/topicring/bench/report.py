"""The figures that a benchmark reports, computed from its measurements."""

from collections.abc import Collection
from statistics import fmean
from typing import Any, Literal

import msgspec
from rich.table import Table
from rich.text import Text

from topicring.bench.driver import LATENCY_LIMIT
from topicring.bench.loader import list_loaded_parts
from topicring.bench.measurements import (
    Histogram,
    Measurements,
    Stage,
    add_counts,
    compute_quantile,
)

WINDOW_SECONDS = 10

# A figure that was not measured is None. Its name is also its label in the tables.
Figures = dict[str, Any]


class Report(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    summary: Figures
    stages: list[Figures]
    measurements: Measurements


def build_report(measurements: Measurements) -> Report:
    stages = [_summarize_stage(stage, measurements) for stage in measurements.stages]
    sustained_rates = [
        stage["query_rate"]
        for stage in stages
        if stage["query_count"] and stage["query_p99_ms"] < LATENCY_LIMIT * 1000
    ]
    pss_mib = [byte_count / 2**20 for byte_count in measurements.pss_bytes.values()]
    summary = {
        "profile": measurements.settings.profile,
        "descriptor_count": measurements.settings.descriptor_count,
        "peer_count": len(measurements.pss_bytes),
        "range_count": len(measurements.range_sizes),
        "startup_seconds": measurements.startup_seconds,
        **_summarize_load(measurements),
        "largest_range_over_mean": _compute_imbalance(measurements.range_sizes),
        "pss_mean_mib": fmean(pss_mib) if pss_mib else None,
        "pss_max_mib": max(pss_mib, default=None),
        "idle_cpu_cores": sum(measurements.idle_cpu_cores.values()) or None,
        "highest_rate_with_p99_under_300_ms": max(sustained_rates, default=None),
        "checked_answers": measurements.checked_answer_count,
        "listed_descriptors": measurements.listed_descriptor_count,
    }
    for kind in ("wrong", "stale", "lost", "duplicated"):
        summary[f"{kind}_results"] = measurements.violations.get(kind, 0)
    return Report(summary=summary, stages=stages, measurements=measurements)


def build_table(title: str, columns: list[Figures]) -> Table:
    table = Table(title=title, title_justify="left", show_header=False)
    table.add_column()
    for _ in columns:
        table.add_column(justify="right", overflow="fold")
    for name in columns[0]:
        values = [column[name] for column in columns]
        if any(value is not None for value in values):
            table.add_row(name.replace("_", " "), *(Text(_format_value(value)) for value in values))
    return table


def _summarize_load(measurements: Measurements) -> Figures:
    load = measurements.load
    count = sum(part.row_count for part in list_loaded_parts(measurements.settings))
    settled_rate = None
    if load is not None and load.settle_seconds is not None:
        settled_rate = count / (load.seconds + load.settle_seconds)
    return {
        "load_rate": load and count / load.seconds,
        "load_rate_with_rebalancing": settled_rate,
        "settle_seconds": load and load.settle_seconds,
    }


def _summarize_stage(stage: Stage, measurements: Measurements) -> Figures:
    traffic, duration = stage.traffic, measurements.settings.duration
    latencies = add_counts(traffic.query_latencies.values())
    query_count = sum(latencies.values())
    miss_count = sum(traffic.query_misses.values())
    answer_rate = (query_count - miss_count) / duration
    contacted = traffic.peers_contacted
    cpu_per_query = None
    if answer_rate and stage.cpu_cores and measurements.idle_cpu_cores:
        idle_cores = sum(measurements.idle_cpu_cores.get(name, 0.0) for name in stage.cpu_cores)
        cpu_per_query = 1000 * (sum(stage.cpu_cores.values()) - idle_cores) / answer_rate
    return {
        "query_rate": stage.query_rate,
        "write_rate": stage.write_rate,
        "query_count": query_count,
        "query_p50_ms": _compute_milliseconds(latencies, 0.5),
        "query_p99_ms": _compute_milliseconds(latencies, 0.99),
        "query_p999_ms": _compute_milliseconds(latencies, 0.999),
        "query_max_ms": _compute_milliseconds(latencies, 1.0),
        "worst_10_s_p99_ms": _compute_worst_window(traffic.query_latencies),
        "rate_answered_in_300_ms": traffic.answered_in_time_count / duration,
        "query_miss_percent": 100 * miss_count / query_count if query_count else None,
        "query_misses": traffic.query_misses,
        "peers_contacted_mean": fmean(contacted, list(contacted.values())) if contacted else None,
        "peers_contacted_p99": compute_quantile(contacted, 0.99),
        "rounds_p99": compute_quantile(traffic.rounds, 0.99),
        "write_count": sum(traffic.write_latencies.values()),
        "write_p50_ms": _compute_milliseconds(traffic.write_latencies, 0.5),
        "write_p99_ms": _compute_milliseconds(traffic.write_latencies, 0.99),
        "longest_write_stall_ms": _compute_milliseconds(traffic.write_latencies, 1.0),
        "write_misses": traffic.write_misses,
        "harvest_rate": traffic.harvested_row_count / duration or None,
        "harvest_batch_p50_ms": _compute_milliseconds(traffic.harvest_latencies, 0.5),
        "harvest_batch_p99_ms": _compute_milliseconds(traffic.harvest_latencies, 0.99),
        "retries": traffic.retries,
        "cpu_cores": sum(stage.cpu_cores.values()),
        "cpu_per_query_above_idle_ms": cpu_per_query,
        "busiest_peer_cpu_over_mean": _compute_imbalance(stage.cpu_cores.values()),
        "generator_lag_p99_ms": _compute_milliseconds(traffic.send_delays, 0.99),
        "generator_steal_cores": stage.steal_cores,
    }


def _compute_milliseconds(histogram: Histogram, fraction: float) -> float | None:
    microseconds = compute_quantile(histogram, fraction)
    return None if microseconds is None else microseconds / 1000


def _compute_worst_window(latencies: dict[int, Histogram]) -> float | None:
    last_start = max(max(latencies, default=0) + 1 - WINDOW_SECONDS, 0)
    windows = (
        add_counts(latencies.get(start + offset, {}) for offset in range(WINDOW_SECONDS))
        for start in range(last_start + 1)
    )
    return max(filter(None, (_compute_milliseconds(part, 0.99) for part in windows)), default=None)


def _compute_imbalance(values: Collection[float]) -> float | None:
    return max(values) / fmean(values) if any(values) else None


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return "\n".join(f"{cause} {count:,}" for cause, count in sorted(value.items())) or "0"
    if isinstance(value, int | float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return "-" if value is None else str(value)
