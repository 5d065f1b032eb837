"""The requests of one process in one stage, drawn in advance as a Poisson process."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from topicring.bench.settings import Settings
from topicring.bench.workload import Vectors, generate_topic_vectors, generate_vectors

# The share of the checked answers that come from an extra query right after a write.
WRITE_CHECK_SHARE = 0.25


@dataclass(frozen=True)
class Schedule:
    offsets: NDArray[np.float64]  # Seconds from the start of the stage; negative in the warm-up.
    is_write: NDArray[np.bool]
    is_checked: NDArray[np.bool]
    vectors: Vectors  # Unused in the rows of writes.


def build_schedule(settings: Settings, stage_index: int, worker_index: int) -> Schedule:
    rng = np.random.default_rng([settings.seed, stage_index, worker_index])
    rate = settings.query_rates[stage_index] + settings.write_rate
    count = round(rate * (settings.warmup + settings.duration) / settings.process_count)
    offsets = np.sort(rng.uniform(-settings.warmup, settings.duration, count))
    is_write = rng.random(count) * rate < settings.write_rate

    vector_seed, hot_seed = rng.integers(1 << 62, size=2).tolist()
    vectors = generate_vectors(settings.profile, count, vector_seed)
    hot_rows = np.flatnonzero(rng.random(count) < settings.hot_share)
    vectors[hot_rows] = generate_topic_vectors(
        settings.profile, settings.hot_topic, len(hot_rows), hot_seed
    )

    check_count = -(-settings.check_count // (settings.process_count * len(settings.query_rates)))
    rows = rng.permutation(np.flatnonzero(offsets >= 0))
    checked_writes = rows[is_write[rows]][: int(check_count * WRITE_CHECK_SHARE)]
    checked_queries = rows[~is_write[rows]][: check_count - len(checked_writes)]
    is_checked = np.zeros(count, np.bool)
    is_checked[checked_writes] = is_checked[checked_queries] = True
    return Schedule(offsets, is_write, is_checked, vectors)
