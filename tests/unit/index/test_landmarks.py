import math

import numpy as np
import pytest

from topicring.index.landmarks import choose_landmarks, encode_landmarks, estimate_radius


def test_small_topics_get_a_landmark_at_their_centroid():
    rng = np.random.default_rng(0)
    centers = 10 * np.eye(4, dtype=np.float32)
    topics = [
        center + rng.random((row_count, 4), np.float32)
        for center, row_count in zip(centers, (5000, 50, 3, 1), strict=True)
    ]
    landmarks = choose_landmarks(rng.permutation(np.vstack(topics)), 4)
    ordered = landmarks[landmarks.argmax(axis=1).argsort()]
    np.testing.assert_allclose(ordered, [topic.mean(axis=0) for topic in topics], atol=1e-3)


@pytest.mark.parametrize(("row_count", "expected_count"), [(0, 0), (1, 1), (100, 1)])
def test_identical_rows_share_one_landmark(row_count, expected_count):
    landmarks = choose_landmarks(np.full((row_count, 2), 1e15, np.float32), 8)
    assert landmarks.tolist() == [[np.float32(1e15)] * 2] * expected_count


@pytest.mark.parametrize(
    ("is_cosine", "radii", "expected_radius"),
    [(False, [3.0, 9.0], 5.0), (False, [3.0, 2.0], 2.0), (True, [4.5, 40.0], 12.5)],
)
def test_estimate_is_the_lowest_of_any_landmark(is_cosine, radii, expected_radius):
    points = np.array([[0, 0], [8, 0]], np.float32)
    data = encode_landmarks(points, radii, is_cosine)
    assert estimate_radius(points[1].tobytes(), data, is_cosine) == expected_radius


@pytest.mark.parametrize("byte_count", [0, 4, 8])
def test_data_without_a_whole_landmark_gives_no_estimate(byte_count):
    assert estimate_radius(bytes(8), bytes(byte_count), False) == math.inf
