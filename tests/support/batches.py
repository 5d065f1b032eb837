"""Conversions between the byte columns of a batch and the arrays and lists that tests use."""

import numpy as np

from topicring.curve.hilbert import encode_vector_data
from topicring.curve.interval import CURVE_BYTES
from topicring.model.batch import DescriptorBatch


def encode_vectors(grid, vectors):
    """Return the curve index of each vector, as a row of bytes."""
    assert vectors.shape[1:] == (grid.dimensions,)
    indices = encode_vector_data(grid, vectors.astype(np.float32, copy=False).tobytes())
    return np.frombuffer(indices, np.uint8).reshape(-1, CURVE_BYTES)


def assemble_batch(keys, vectors, payloads):
    offsets = np.cumsum([0, *map(len, payloads)], dtype=np.uint32)
    return DescriptorBatch.from_arrays(keys, vectors, offsets, b"".join(payloads))


def get_payload(batch, row):
    start, stop = batch.offsets[row : row + 2]
    return batch.payloads[start:stop]
