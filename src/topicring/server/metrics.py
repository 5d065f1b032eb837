"""Prometheus metrics. Each server has its own registry; gauges are computed at scrape time."""

from collections import deque
from collections.abc import Iterator, Mapping
from statistics import fmean
from types import SimpleNamespace
from typing import Any

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Histogram,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric

from topicring.health.isolation import list_external_peers
from topicring.health.liveness import LEADERLESS_AFTER
from topicring.model.api import QueryStats
from topicring.model.errors import ERROR_CODES
from topicring.runtime.overload import LEVEL_COUNT
from topicring.runtime.release import RELEASE_VERSION
from topicring.server.peer import Peer
from topicring.server.peer_list import count_down_peers
from topicring.server.views import describe_ring
from topicring.transport.network import Traffic

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_LATENCY_BUCKETS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2, 5, 15)
_PEER_BUCKETS = (1, 2, 4, 8, 16, 32, 64, 128, 256)
_ROUND_BUCKETS = (1, 2, 3, 5, 8)
# Observations reach the histograms in batches, in which prometheus-client runs with warm caches.
MAX_BUFFERED_REQUESTS = 64
RECENT_QUERY_COUNT = 1000

# The name, description and type, and each sample's name, labels and value.
ExportedFamily = tuple[str, str, str, list[tuple[str, dict[str, str], float]]]


def render_worker_text(families_by_worker: Mapping[str, list[ExportedFamily]]) -> bytes:
    """Return the metrics of all workers of a host, each with its name in the label `worker`."""
    merged: dict[str, Metric] = {}
    for worker_name, families in sorted(families_by_worker.items()):
        for name, description, kind, samples in families:
            family = merged.setdefault(name, Metric(name, description, kind))
            for sample_name, labels, value in samples:
                family.add_sample(sample_name, labels | {"worker": worker_name}, value)
    collector: Any = SimpleNamespace(collect=merged.values)
    return generate_latest(collector)


class Metrics:
    def __init__(self, peer: Peer) -> None:
        self._peer = peer
        self._started_at = peer.runtime.get_time()
        self._http_traffic = Traffic()  # Of the bodies.
        self._buffered_requests: list[tuple[str, int, float, int, int]] = []
        self._buffered_queries: list[tuple[int, int]] = []
        self._recent_fanouts: deque[int] = deque(maxlen=RECENT_QUERY_COUNT)
        self._registry = registry = CollectorRegistry()
        self._durations = Histogram(
            "topicring_http_request_duration_seconds",
            "Time from a request's headers to its response.",
            ["operation", "status"],
            buckets=_LATENCY_BUCKETS,
            registry=registry,
        )
        # `labels` takes a lock and converts its arguments, so its results are kept.
        self._labelled_durations: dict[tuple[str, int], Histogram] = {}
        self._errors = Counter(
            "topicring_http_errors_total",
            "Requests answered with an error, by code.",
            ["code"],
            registry=registry,
        )
        self._item_errors = Counter(
            "topicring_batch_item_errors_total",
            "Failed items of batches, by code.",
            ["code"],
            registry=registry,
        )
        # `increase` misses the first error of a series that starts at 1.
        self._labelled_errors = {code: self._errors.labels(code) for code in ERROR_CODES}
        for code in ERROR_CODES:
            self._item_errors.labels(code)
        self._peers_contacted = Histogram(
            "topicring_query_peers_contacted",
            "Peers asked for one query, hedges and retries included.",
            buckets=_PEER_BUCKETS,
            registry=registry,
        )
        self._rounds = Histogram(
            "topicring_query_rounds",
            "Sequential peer round trips of one query.",
            buckets=_ROUND_BUCKETS,
            registry=registry,
        )
        self._partial_answers = Counter(
            "topicring_partial_answers_total",
            "Queries answered with missing ranges.",
            registry=registry,
        )
        ProcessCollector(registry=registry)
        registry.register(self)

    def record_request(
        self, operation: str, status: int, duration: float, received_bytes: int, sent_bytes: int
    ) -> None:
        self._buffered_requests.append((operation, status, duration, received_bytes, sent_bytes))
        if len(self._buffered_requests) >= MAX_BUFFERED_REQUESTS:
            self._flush_observations()

    def record_error(self, code: str) -> None:
        self._labelled_errors[code].inc()

    def record_item_error(self, code: str) -> None:
        self._item_errors.labels(code).inc()

    def record_query(self, stats: QueryStats | None, is_partial: bool) -> None:
        if stats is not None:
            self._buffered_queries.append((stats.peers_contacted, stats.rounds))
        if is_partial:
            self._partial_answers.inc()

    def compute_mean_fanout(self) -> float | None:
        """Return the mean peers that the recent queries contacted; None before the first."""
        self._flush_observations()
        return round(fmean(self._recent_fanouts), 2) if self._recent_fanouts else None

    def render_text(self) -> bytes:
        self._flush_observations()
        return generate_latest(self._registry)

    def export_families(self) -> list[ExportedFamily]:
        self._flush_observations()
        return [
            (family.name, family.documentation, family.type, [s[:3] for s in family.samples])
            for family in self._registry.collect()
        ]

    def _flush_observations(self) -> None:
        for operation, status, duration, received_bytes, sent_bytes in self._buffered_requests:
            self._http_traffic.received_bytes += received_bytes
            self._http_traffic.sent_bytes += sent_bytes
            labels = operation, status
            if labels not in self._labelled_durations:
                self._labelled_durations[labels] = self._durations.labels(*labels)
            self._labelled_durations[labels].observe(duration)
        for peer_count, round_count in self._buffered_queries:
            self._peers_contacted.observe(peer_count)
            self._recent_fanouts.append(peer_count)
            self._rounds.observe(round_count)
        self._buffered_requests.clear()
        self._buffered_queries.clear()

    def _count_gaps(self, is_member: bool) -> int:
        """A range that is down may have no record. A starting or unjoined peer has gaps too."""
        peer, range_map = self._peer, self._peer.gossip.range_map
        if peer.runtime.get_time() < self._started_at + LEADERLESS_AFTER:
            return 0
        return len(range_map.gaps) if range_map.routes or is_member else 0

    def collect(self) -> Iterator[Metric]:
        status = self._peer.get_status()
        ring = describe_ring(self._peer)
        ranges, gap_count = ring.ranges, self._count_gaps(status.group_id is not None)
        monitor = self._peer.coordinator.admission.monitor
        for name, description, value in (
            ("ready", "1 if /readyz succeeds.", status.unready_reason is None),
            ("leader", "1 if this peer leads its group.", status.role == "leader"),
            ("refused_links", "Running peers with which no link may open.", len(status.refusals)),
            ("term", "The election term of this peer's group.", status.term),
            ("applied_index", "The last log index that this peer applied.", status.applied_index),
            ("descriptors", "Descriptors in this peer's range.", status.descriptor_count),
            ("stored_bytes", "Size of the files in the data directory.", status.stored_bytes),
            (
                "connected_peers",
                "Peers with an open link, except those that share this peer's host.",
                len(list_external_peers(self._peer.endpoint, self._peer.membership.replica)),
            ),
            ("loop_lag_seconds", "Event loop delay.", monitor.loop_lag),
            (
                "shed_ratio",
                "The share of the offered cost that this peer sheds.",
                monitor.compute_entry_level() / LEVEL_COUNT,
            ),
            ("ring_complete", "1 if this peer knows an owner for every id.", ring.complete),
            ("ring_down_peers", "Peers lost in the last 30 days.", count_down_peers(self._peer)),
            ("ring_ranges", "Ranges in this peer's map.", len(ranges)),
            (
                "ring_descriptors",
                "Descriptors in all ranges.",
                sum(entry.descriptor_count for entry in ranges),
            ),
            (
                "ring_outside_bounds_descriptors",
                "Descriptors with a coordinate outside the manifest's bounds.",
                sum(entry.outside_bounds_count for entry in ranges),
            ),
            (
                "ring_under_replicated_ranges",
                "Ranges with fewer than 5 reachable, caught-up voters.",
                sum(entry.under_replicated for entry in ranges) + gap_count,
            ),
            (
                "ring_leaderless_ranges",
                "Ranges that have had no live leader for longer than an election.",
                sum(entry.leaderless for entry in ranges) + gap_count,
            ),
        ):
            yield GaugeMetricFamily(f"topicring_{name}", description, value)
        expiries = GaugeMetricFamily(
            "topicring_certificate_expiry_timestamp_seconds",
            "Unix time at which a certificate in use expires.",
            labels=["certificate"],
        )
        for kind, expires_at in status.certificate_expiries.items():
            expiries.add_metric([kind], expires_at)
        yield expiries
        versions = GaugeMetricFamily(
            "topicring_ring_peers", "Peers in this peer's map.", labels=["protocol_version"]
        )
        for version, peer_count in ring.protocol_versions.items():
            versions.add_metric([version], peer_count)
        yield versions
        build = {"version": RELEASE_VERSION, "protocol_version": str(status.peer.version)}
        yield InfoMetricFamily("topicring_build", "This peer's release.", build)
        faults = GaugeMetricFamily(
            "topicring_fault",
            "1 for each cause that this peer's operator can mend.",
            labels=["cause"],
        )
        for cause in status.faults:
            faults.add_metric([cause], 1)
        yield faults
        yield from self._collect_traffic()
        delegated_count = self._peer.coordinator.delegated_count
        hedge_count = self._peer.coordinator.retry_budget.admitted_count
        for name, description, value in (
            ("searches", "Searches of this peer's range.", status.search_count),
            ("hedges", "Hedges and retries that the budget admitted.", hedge_count),
            ("delegated_queries", "Queries that this peer passed to a partner.", delegated_count),
            ("handoffs", "Handoffs that this peer led as their source.", status.handoff_count),
            ("handoff_rows", "Descriptors moved in those handoffs.", status.handoff_row_count),
        ):
            yield CounterMetricFamily(f"topicring_{name}_total", description, value)

    def _collect_traffic(self) -> Iterator[Metric]:
        sent, received = (
            CounterMetricFamily(
                f"topicring_{direction}_bytes_total",
                f"Bytes {direction}: TLS records of the peer protocol, and HTTP bodies.",
                labels=["protocol"],
            )
            for direction in ("sent", "received")
        )
        for protocol, traffic in (("peer", self._peer.traffic), ("http", self._http_traffic)):
            sent.add_metric([protocol], traffic.sent_bytes)
            received.add_metric([protocol], traffic.received_bytes)
        yield from (sent, received)
