"""Rows and traffic for the ring model: a sample of real keys, each standing for many rows."""

import functools
import math
from bisect import bisect_left

import numpy as np

from tests.support.balancing.model_group import ROW_BYTES
from tests.support.batches import encode_vectors
from topicring.bench import workload
from topicring.curve.grid import Grid
from topicring.curve.interval import DIGEST_BYTES, KEY_BYTES, decode_boundary
from topicring.model.grid import build_grid

SURGE_SAMPLE_COUNT = 2000
SURGE_TOPIC = -1  # It lies in an otherwise empty orthant.
# A query visits about 6.5 ranges out of 100, and 9 out of 200.
FAN_OUT_FACTOR = 0.65
# Every query on the hot topic visits each range with at least this share of the topic.
MIN_VISITED_SHARE = 0.05


def sample_vectors(profile, sample_count, rng):
    if profile == "uniform":
        topics = rng.integers(0, 2000, sample_count)
        vectors = rng.random((sample_count, workload.DIMENSIONS))
    else:
        model = workload.build_topic_model(profile)
        topics = rng.choice(len(model.weights), sample_count, p=model.weights)
        vectors = rng.normal(model.centers[topics], model.scales[topics])
    return vectors, topics


@functools.cache
def sample_keys(profile, sample_count, seed, manifest=None):
    """Return ascending keys and their topics."""
    rng = np.random.default_rng(seed)
    vectors, topics = sample_vectors(profile, sample_count, rng)
    surge = rng.normal(0.95, 0.01, (SURGE_SAMPLE_COUNT, workload.DIMENSIONS))
    vectors = np.vstack([vectors, surge])
    if profile == "sphere":
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    grid = Grid(workload.DIMENSIONS, workload.get_bounds(profile))
    indices = encode_vectors(build_grid(manifest) if manifest else grid, vectors.astype(np.float32))
    keys = [index.tobytes() + rng.bytes(DIGEST_BYTES) for index in indices]
    order = sorted(range(len(keys)), key=keys.__getitem__)
    topics = np.append(topics, [SURGE_TOPIC] * SURGE_SAMPLE_COUNT)
    return [keys[index] for index in order], topics[order]


class ModelWorkload:
    """Also serves as the table from which `find_edge` takes boundaries."""

    def __init__(self, profile="topics", sample_count=20_000, seed=0, manifest=None):
        self._keys, self._topics = sample_keys(profile, sample_count, seed, manifest)
        self._rng = np.random.default_rng(seed)
        self._is_surge = self._topics == SURGE_TOPIC
        self._topic_shares = {}
        self._arrival_times = np.full(len(self._keys), math.inf)
        self._weights = np.zeros(len(self._keys))
        self._row_sizes = np.ones(len(self._keys))
        self._last_arrival_time = self._load_end_time = 0.0
        self._update_shares = np.zeros(len(self._keys))
        self.query_rate = self.write_rate = self.surge_rate = self.update_rate = 0.0
        self.hot_topic = None  # Receives 30% of the queries.
        self.advance_to(0.0)

    def start_load(self, now, row_count, rows_per_second, is_sorted=False):
        """Schedule a bulk load, and return its duration."""
        indices = self._rng.permutation(np.flatnonzero(~self._is_surge))
        if is_sorted:
            indices = indices[np.argsort(self._topics[indices], kind="stable")]
        self._schedule_rows(indices, now, row_count, rows_per_second)
        self._load_end_time = now + row_count / rows_per_second
        return row_count / rows_per_second

    def start_growth(self, now, first_row_count, row_count, duration):
        """Schedule a load that grows exponentially, as the rows of an exchange do over years."""
        self.start_load(now, row_count, row_count / duration)
        shares = (self._arrival_times[~self._is_surge] - now) / duration
        growth = np.log(np.maximum(1.0, shares * row_count / first_row_count))
        self._arrival_times[~self._is_surge] = now + duration * growth / growth.max()

    def enlarge_rows(self, start_share, end_share, factor):
        """Give a part of the rows, in key order, `factor` times the bytes and the same memory."""
        indices = np.flatnonzero(~self._is_surge)
        start, end = (round(share * len(indices)) for share in (start_share, end_share))
        self._row_sizes[indices[start:end]] = factor

    def start_surge(self, now, duration, writes_per_second):
        self.surge_rate = writes_per_second
        indices = self._rng.permutation(np.flatnonzero(self._is_surge))
        self._schedule_rows(indices, now, duration * writes_per_second, writes_per_second)

    def start_updates(self, key_count, writes_per_second, share):
        """Update `key_count` keys, which lie among a consecutive `share` of the rows."""
        indices = np.flatnonzero(~self._is_surge)
        length = max(key_count, round(share * len(indices)))
        start = self._rng.integers(len(indices) - length + 1)
        chosen = self._rng.choice(indices[start : start + length], key_count, replace=False)
        self._update_shares[chosen] = 1 / key_count
        self.update_rate = writes_per_second

    def postpone_load(self, now, delay):
        """Delay the rows of a bulk load that have not arrived by `now`."""
        if self.is_loading(now):
            self._arrival_times[~self._is_surge & (self._arrival_times > now)] += delay
            self._load_end_time += delay
            self._last_arrival_time = max(self._last_arrival_time, self._load_end_time)

    def is_loading(self, now):
        return now < self._load_end_time

    def advance_to(self, now):
        if now < self._last_arrival_time + 1:
            self._set_row_counts(np.where(self._arrival_times <= now, self._weights, 0.0))

    def set_loaded_share(self, share, row_count, is_sorted):
        """Load a `share` of `row_count` rows at once, in place of a scheduled load."""
        sample_count = len(self._keys) - SURGE_SAMPLE_COUNT
        weights = ~self._is_surge * row_count / sample_count
        if is_sorted:
            share = np.clip(share * sample_count - self._sorted_ranks, 0, 1)
        self._last_arrival_time = -math.inf
        self._set_row_counts(share * weights)

    def count_rows(self, interval):
        if interval is None:  # Of a new group, before it has adopted its keys.
            return 0
        return self._count_rows_below(interval.end) - self._count_rows_below(interval.start)

    def measure_size(self, interval):
        """Return the bytes of `interval`, in units of a row that was not enlarged."""
        if interval is None:
            return 0
        return self._measure_size_below(interval.end) - self._measure_size_below(interval.start)

    def sample_row_bytes(self, interval, count):
        start, end = map(self._count_rows_below, (interval.start, interval.end))
        rows = np.linspace(start, end, count, endpoint=False)
        sizes = self._row_sizes[np.searchsorted(self._rows_below, rows, side="right") - 1]
        return (ROW_BYTES * sizes).tolist()

    def get_key_at_rank(self, interval, rank):
        row = self._count_rows_below(interval.start) + rank
        index = np.searchsorted(self._rows_below, row, side="right") - 1
        # The rows of one sample have consecutive keys.
        offset = int(row - self._rows_below[index])
        return (int.from_bytes(self._keys[index]) + offset).to_bytes(KEY_BYTES)

    def sample_written_keys(self, interval, duration):
        """Return a key for each write that `interval` gets in `duration` seconds."""
        if not (self.write_rate or self.surge_rate or self.update_rate):
            return []
        span = self._find_samples(interval)
        rates = self.surge_rate * self._is_surge[span] / SURGE_SAMPLE_COUNT
        rates += self.update_rate * self._update_shares[span]
        row_counts = np.diff(self._rows_below[span.start : span.stop + 1])
        rates += self.write_rate * row_counts / max(1, self._rows_below[-1])
        if not (count := self.sample_event_count(duration * rates.sum())):
            return []
        indices = np.searchsorted(rates.cumsum(), rates.sum() * self._rng.random(count))
        return [self._keys[span.start + index] for index in indices.tolist()]

    def compute_query_rate(self, interval, range_count):
        if not self.query_rate:
            return 0.0
        rate = self.query_rate * self._compute_row_share(interval)
        rate *= max(1.0, FAN_OUT_FACTOR * math.sqrt(range_count))
        if self.hot_topic is None:
            return rate
        is_visited = self._compute_topic_share(interval, self.hot_topic) >= MIN_VISITED_SHARE
        return 0.7 * rate + 0.3 * self.query_rate * is_visited

    def compute_write_rate(self, interval):
        if not (self.write_rate or self.surge_rate):
            return 0.0
        surge_share = self._compute_topic_share(interval, SURGE_TOPIC)
        return self.write_rate * self._compute_row_share(interval) + self.surge_rate * surge_share

    def sample_event_count(self, mean):
        return int(self._rng.poisson(mean)) if mean else 0

    @functools.cached_property
    def _sorted_ranks(self):
        """The samples of the surge have the highest."""
        noise = self._rng.random(len(self._keys))
        return np.lexsort((noise, self._topics, self._is_surge)).argsort()

    def _set_row_counts(self, row_counts):
        self._rows_below = np.append(0, np.cumsum(row_counts).round().astype(int))
        self._sizes_below = np.append(0, np.cumsum(np.diff(self._rows_below) * self._row_sizes))

    def _schedule_rows(self, indices, now, row_count, rows_per_second):
        end_time = now + row_count / rows_per_second
        self._arrival_times[indices] = np.linspace(now, end_time, len(indices))
        self._weights[indices] = row_count / len(indices)
        self._last_arrival_time = max(self._last_arrival_time, end_time)

    def _compute_topic_share(self, interval, topic):
        if (interval, topic) not in self._topic_shares:
            is_topic = self._topics == topic
            count = int(is_topic[self._find_samples(interval)].sum())
            self._topic_shares[interval, topic] = count / max(1, int(is_topic.sum()))
        return self._topic_shares[interval, topic]

    def _compute_row_share(self, interval):
        return self.count_rows(interval) / max(1, int(self._rows_below[-1]))

    def _count_rows_below(self, boundary):
        """A shift into a very small range may cut through the rows of one sample."""
        if not (index := bisect_left(self._keys, boundary)):
            return 0
        offset = decode_boundary(boundary) - int.from_bytes(self._keys[index - 1])
        return min(int(self._rows_below[index]), int(self._rows_below[index - 1]) + offset)

    def _measure_size_below(self, boundary):
        index = max(0, bisect_left(self._keys, boundary) - 1)
        row_count = self._count_rows_below(boundary) - self._rows_below[index]
        return round(self._sizes_below[index] + row_count * self._row_sizes[index])

    def _find_samples(self, interval):
        return slice(bisect_left(self._keys, interval.start), bisect_left(self._keys, interval.end))
