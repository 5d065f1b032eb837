"""Raw measurements, in a form that can be added up over processes and benchmark instances."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec
from msgspec import field

from topicring.bench.settings import BenchmarkError, Settings

K = TypeVar("K")
V = TypeVar("V")

# Maps a value to its number of occurrences.
Histogram = dict[int, int]


class Traffic(msgspec.Struct):
    """The timed requests of one stage. Latencies are microseconds from the scheduled send time."""

    # By the second of the stage in which the query was scheduled. Misses are included.
    query_latencies: dict[int, Histogram] = field(default_factory=dict)
    answered_in_time_count: int = 0
    query_misses: dict[str, int] = field(default_factory=dict)
    peers_contacted: Histogram = field(default_factory=dict)
    rounds: Histogram = field(default_factory=dict)
    write_latencies: Histogram = field(default_factory=dict)
    write_misses: dict[str, int] = field(default_factory=dict)
    harvested_row_count: int = 0
    harvest_latencies: Histogram = field(default_factory=dict)  # Of a batch and its deletions.
    retries: dict[str, int] = field(default_factory=dict)
    send_delays: Histogram = field(default_factory=dict)  # The load generator's own lag.


class Stage(msgspec.Struct):
    query_rate: float
    write_rate: float
    traffic: Traffic
    cpu_cores: dict[str, float]  # By peer name, as in the other per-peer figures.
    steal_cores: float = 0.0  # That a hypervisor withheld from the load generator's machine.


class Load(msgspec.Struct):
    seconds: float
    settle_seconds: float | None  # From its end until the ring last changed; None on a timeout.


class Measurements(msgspec.Struct):
    settings: Settings
    startup_seconds: float | None = None
    load: Load | None = None
    range_sizes: list[int] = field(default_factory=list)
    idle_cpu_cores: dict[str, float] = field(default_factory=dict)
    pss_bytes: dict[str, int] = field(default_factory=dict)
    stages: list[Stage] = field(default_factory=list)
    checked_answer_count: int = 0
    listed_descriptor_count: int | None = None
    violations: dict[str, int] = field(default_factory=dict)
    violation_examples: list[str] = field(default_factory=list)


def increment_count(counts: dict[K, int], key: K) -> None:
    counts[key] = counts.get(key, 0) + 1


def record_latency(histogram: Histogram, seconds: float) -> None:
    """Round up to 8 significant bits, which is by less than 0.8%."""
    microseconds = int(seconds * 1e6)
    bucket = microseconds | (1 << (microseconds >> 8).bit_length()) - 1
    histogram[bucket] = histogram.get(bucket, 0) + 1


def compute_quantile(histogram: Histogram, fraction: float) -> int | None:
    remaining = math.ceil(fraction * sum(histogram.values()))
    for value in sorted(histogram):
        remaining -= histogram[value]
        if remaining <= 0:
            return value
    return None


def add_counts(parts: Iterable[dict[K, int]]) -> dict[K, int]:
    total: Counter[K] = Counter()
    for part in parts:
        total.update(part)
    return dict(total)


def merge_traffic(parts: Sequence[Traffic]) -> Traffic:
    seconds = sorted({second for part in parts for second in part.query_latencies})
    return Traffic(
        query_latencies={
            second: add_counts(part.query_latencies.get(second, {}) for part in parts)
            for second in seconds
        },
        answered_in_time_count=sum(part.answered_in_time_count for part in parts),
        query_misses=add_counts(part.query_misses for part in parts),
        peers_contacted=add_counts(part.peers_contacted for part in parts),
        rounds=add_counts(part.rounds for part in parts),
        write_latencies=add_counts(part.write_latencies for part in parts),
        write_misses=add_counts(part.write_misses for part in parts),
        harvested_row_count=sum(part.harvested_row_count for part in parts),
        harvest_latencies=add_counts(part.harvest_latencies for part in parts),
        retries=add_counts(part.retries for part in parts),
        send_delays=add_counts(part.send_delays for part in parts),
    )


def merge_measurements(parts: Sequence[Measurements]) -> Measurements:
    """Combine instances that ran at the same time. Settings and ring figures are the first's."""
    shapes = {(len(part.stages), part.settings.duration) for part in parts}
    if len(shapes) != 1:
        raise BenchmarkError(f"reports must agree in (stage count, duration), got {sorted(shapes)}")
    stages = [
        Stage(
            query_rate=sum(stage.query_rate for stage in concurrent),
            write_rate=sum(stage.write_rate for stage in concurrent),
            traffic=merge_traffic([stage.traffic for stage in concurrent]),
            cpu_cores=_merge_peers(stage.cpu_cores for stage in concurrent),
            steal_cores=max(stage.steal_cores for stage in concurrent),
        )
        for concurrent in zip(*(part.stages for part in parts), strict=True)
    ]
    return msgspec.structs.replace(
        parts[0],
        idle_cpu_cores=_merge_peers(part.idle_cpu_cores for part in parts),
        pss_bytes=_merge_peers(part.pss_bytes for part in parts),
        stages=stages,
        checked_answer_count=sum(part.checked_answer_count for part in parts),
        violations=add_counts(part.violations for part in parts),
        violation_examples=[example for part in parts for example in part.violation_examples],
    )


def _merge_peers(parts: Iterable[dict[str, V]]) -> dict[str, V]:
    return {name: value for part in parts for name, value in part.items()}
