import math
import re

import numpy as np
import pytest

from topicring.model.errors import InvalidRequestError
from topicring.model.vectors import canonicalize_vector, canonicalize_vectors


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_canonical_form_is_idempotent_and_independent_of_batching(metric):
    rng = np.random.default_rng(0)
    values = rng.normal(size=(500, 32)) * 10 ** rng.uniform(-44, 14, (500, 1))
    vectors = canonicalize_vectors(np.asfortranarray(values), 32, metric)
    assert vectors.flags.c_contiguous
    assert canonicalize_vectors(vectors.tolist(), 32, metric).tobytes() == vectors.tobytes()
    assert b"".join(canonicalize_vector(row, 32, metric) for row in values) == vectors.tobytes()


@pytest.mark.parametrize(
    ("values", "metric", "expected"),
    [
        ([-0.0, -1e-60], "l2", [0.0, 0.0]),
        ((10**15, -1e15), "l2", [1e15, -1e15]),
        ([3, 4], "cosine", [0.6, 0.8]),
        ([1.0000005, 0], "cosine", [1.0000005, 0.0]),
        ([1.000002, 0], "cosine", [1.0, 0.0]),
        ([1e15, -1e-40], "cosine", [1.0, 0.0]),
        ([1e-45, 0], "cosine", [1.0, 0.0]),
    ],
)
def test_stored_form(values, metric, expected):
    assert canonicalize_vector(values, 2, metric).tobytes() == np.float32(expected).tobytes()


def test_nearly_unit_vector_has_the_same_form_alone_and_in_a_batch():
    rng = np.random.default_rng(0)
    values = rng.normal(size=(2000, 16))
    values *= rng.uniform(1 - 2e-6, 1 + 2e-6, (2000, 1)) / np.linalg.norm(values, axis=1)[:, None]
    vectors = [canonicalize_vector(row, 16, "cosine") for row in values.tolist()]
    assert b"".join(vectors) == canonicalize_vectors(values, 16, "cosine").tobytes()


def test_input_array_is_not_shared():
    values = np.ones((1, 2), np.float32)
    assert not np.shares_memory(canonicalize_vectors(values, 2, "l2"), values)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([1, 2, 3], "vector must have length 2, got 3"),
        ([], "vector must have length 2, got 0"),
        ([1, math.nan], "vector[1] must be finite with a magnitude of at most 1e15, got nan"),
        ([-math.inf, 1], "got -inf"),
        ([1, 1.1e15], "got 1100000000000000.0"),
        ([1, -(2**63)], "vector[1] must be finite"),
        ([1, 10**400], "vector[1] must be finite"),
        ([1, "2"], "vector[1] must be a number, got '2'"),
        ([None, 1], "vector[0] must be a number, got None"),
        ([[1], [2]], "vector[0] must be a number"),
        ("12", "vector must be a list of 2 numbers, got '12'"),
        ([0, 1e-60], "vector must not be zero"),
    ],
)
def test_invalid_vector_is_refused_with_its_row(values, message):
    with pytest.raises(InvalidRequestError, match=re.escape(message)):
        canonicalize_vector(values, 2, "cosine")
    with pytest.raises(InvalidRequestError, match=f"^row 1: .*{re.escape(message)}"):
        canonicalize_vectors([[1, 2], values], 2, "cosine")
