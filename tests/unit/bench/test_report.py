import msgspec
import pytest

from topicring.bench.measurements import (
    Measurements,
    Stage,
    Traffic,
    merge_measurements,
    record_latency,
)
from topicring.bench.report import Report, build_report
from topicring.bench.settings import BenchmarkError, Settings


def build_measurements(peer_name, slow_count):
    """60 s at 100 queries/s of 10 ms, with `slow_count` queries of 500 ms in seconds 29 and 30."""
    traffic = Traffic()
    for second in range(60):
        for index in range(100):
            is_slow = second in (29, 30) and index < slow_count / 2
            record_latency(traffic.query_latencies.setdefault(second, {}), 0.5 if is_slow else 0.01)
    stage = Stage(100, 0, traffic, {peer_name: 0.3, "shared": 0.5})
    return Measurements(
        Settings(duration=60), idle_cpu_cores={peer_name: 0.1, "shared": 0.1}, stages=[stage]
    )


def test_worst_window_shows_a_stall_that_the_overall_p99_hides():
    report = build_report(build_measurements("a", slow_count=16))
    assert report.stages[0]["query_p99_ms"] == pytest.approx(10, rel=0.01)
    assert report.stages[0]["worst_10_s_p99_ms"] == pytest.approx(500, rel=0.01)
    assert report.summary["highest_rate_with_p99_under_300_ms"] == 100


def test_merged_reports_pool_latencies_and_count_each_peer_once():
    texts = [
        msgspec.json.encode(build_report(build_measurements(name, slow_count)))
        for name, slow_count in [("a", 0), ("b", 130)]
    ]
    parts = [msgspec.json.decode(text, type=Report).measurements for text in texts]
    report = build_report(merge_measurements(parts))
    [stage] = report.stages
    assert (stage["query_rate"], stage["query_count"]) == (200, 12_000)
    assert 500 <= stage["query_p99_ms"] < 505
    assert stage["cpu_per_query_above_idle_ms"] == pytest.approx(4)
    assert report.summary["highest_rate_with_p99_under_300_ms"] is None


def test_reports_of_different_runs_are_not_merged():
    with pytest.raises(BenchmarkError, match="duration"):
        merge_measurements([build_measurements("a", 0), Measurements(Settings())])
