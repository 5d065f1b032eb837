import hashlib

import numpy as np
import pytest

from topicring.bench import loader, workload
from topicring.bench.schedule import build_schedule
from topicring.bench.settings import Settings

# Published figures are comparable only while the data stays the same.
DIGESTS = {
    "topics": "94cc2bb3bd4d4671",
    "blob": "a31512169862744b",
    "uniform": "2bab47025cf8ce30",
    "sphere": "f3875185a9e80089",
    "embedding": "1200cb1e8481aab6",
}


@pytest.mark.parametrize("profile", workload.PROFILES)
def test_vectors_are_fixed_and_independent_of_chunking(profile):
    vectors = workload.generate_vectors(profile, 1000, 1)
    assert hashlib.sha256(vectors.tobytes()).hexdigest()[:16] == DIGESTS[profile]
    chunks = workload.generate_vector_chunks(profile, 1000, 1, chunk_size=77)
    assert np.array_equal(np.concatenate(list(chunks)), vectors)


@pytest.mark.parametrize("generate", [loader.generate_batches, loader.generate_sorted_batches])
def test_workers_load_every_row_once(generate):
    settings = Settings(descriptor_count=1001, batch_size=50, process_count=4)
    batches = [batch for worker in range(4) for batch in generate(settings, worker)]
    indices, vectors = map(np.concatenate, zip(*batches, strict=True))
    assert sorted(indices) == list(range(1001))
    assert np.array_equal(vectors, workload.generate_vectors("topics", 1001, 1)[indices])


@pytest.mark.parametrize("generate", [loader.generate_batches, loader.generate_sorted_batches])
def test_instances_load_every_part_once(generate, monkeypatch):
    monkeypatch.setattr(workload, "PART_ROW_COUNT", 301)
    batches = [
        batch
        for number in (1, 2, 3)
        for worker in range(2)
        for batch in generate(
            Settings(descriptor_count=1001, batch_size=50, load_share=(number, 3)), worker
        )
    ]
    indices, vectors = map(np.concatenate, zip(*batches, strict=True))
    expected = np.vstack([*workload.generate_part_chunks("topics", workload.list_parts(1001, 1))])
    assert sorted(indices) == list(range(1001))
    assert np.array_equal(vectors, expected[indices])
    assert len(np.unique(vectors, axis=0)) == 1001


def test_sorted_load_goes_topic_by_topic():
    [(_, vectors)] = loader.generate_sorted_batches(Settings(descriptor_count=400), 0)
    centers = workload.build_topic_model("topics").centers
    nearest_topics = [np.linalg.norm(centers - vector, axis=1).argmin() for vector in vectors]
    assert np.mean(np.diff(nearest_topics) >= 0) > 0.98


def test_schedule_has_the_requested_mix():
    settings = Settings(query_rates=(900,), write_rate=100, hot_share=0.3, hot_topic=500)
    schedule = build_schedule(settings, 0, 0)
    assert np.sum(schedule.offsets >= 0) == pytest.approx(15_000, rel=0.02)
    assert schedule.is_write.mean() == pytest.approx(0.1, rel=0.1)
    assert schedule.is_checked.sum() == 1000
    assert (schedule.is_checked & schedule.is_write).sum() == 250
    center = workload.build_topic_model("topics").centers[500]
    is_hot = np.linalg.norm(schedule.vectors - center, axis=1) < 0.35
    assert is_hot.mean() == pytest.approx(0.3, rel=0.1)
