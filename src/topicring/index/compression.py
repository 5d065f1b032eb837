"""Compresses each cold payload into its own zstd frame, with a dictionary that segments share."""

import functools
import threading
from collections.abc import Iterable
from typing import cast

import numpy as np
import zstandard

from topicring.index.spans import Offsets, Spans
from topicring.model.errors import TopicringError

DICTIONARY_BYTES = 32 << 10  # 112 KiB compressed no better.
# Of a segment's cold payloads. From this size, a build without the range's dictionary trains one.
MIN_COMPRESSED_BYTES = 16 << 20
SAMPLE_BYTES = 4 << 20
_LEVEL = 1
HOLDOUT_STEP = 8  # One sample in this many measures a dictionary, and does not train it.
# A dictionary is replaced once new payloads compress this much worse than its own sample did.
_MAX_RATIO_GROWTH = 1.1


def check_zstandard_build() -> None:
    """One call for each payload would release the GIL each time, and so wait for the event loop."""
    required = {"buffer_types", "multi_compress_to_buffer", "multi_decompress_to_buffer"}
    if missing := sorted(required - zstandard.backend_features):
        raise TopicringError(
            f"this build of zstandard lacks {', '.join(missing)}, as conda-forge's does; install "
            "the wheel from PyPI with `pip install --force-reinstall --only-binary :all: zstandard`"
        )


class Dictionary:
    """Any thread may use it."""

    def __init__(self, data: bytes, ratio: float) -> None:
        self.data = data
        self.ratio = ratio  # The compressed size over the original one, when it was trained.
        self._parsed = zstandard.ZstdCompressionDict(data)
        self._parsed.precompute_compress(level=_LEVEL)
        self._local = threading.local()  # A decompressor is not thread-safe.

    def compress_payloads(self, payloads: Spans) -> Spans:
        compressor = zstandard.ZstdCompressor(_LEVEL, self._parsed, write_dict_id=False)
        frames = _list_buffers(compressor.multi_compress_to_buffer(_wrap_spans(payloads)))
        return Spans.from_lengths(b"".join(frames), np.fromiter(map(len, frames), np.int64))

    def decompress_frames(self, frames: Spans, payload_lengths: Offsets) -> Spans:
        payloads = self.get_decompressor().multi_decompress_to_buffer(
            _wrap_spans(frames), payload_lengths.tobytes()
        )
        return Spans.from_lengths(b"".join(_list_buffers(payloads)), payload_lengths)

    def get_decompressor(self) -> zstandard.ZstdDecompressor:
        """Return the calling thread's decompressor."""
        try:
            decompressor: zstandard.ZstdDecompressor = self._local.decompressor
        except AttributeError:
            decompressor = self._local.decompressor = zstandard.ZstdDecompressor(self._parsed)
        return decompressor

    def suits_payloads(self, payloads: Spans) -> bool:
        return self.measure_ratio(payloads) <= _MAX_RATIO_GROWTH * self.ratio

    def measure_ratio(self, payloads: Spans) -> float:
        return float(self.compress_payloads(payloads).lengths.sum() / payloads.lengths.sum())


@functools.lru_cache(maxsize=8)
def load_dictionary(data: bytes, ratio: float) -> Dictionary:
    """Return one object for equal arguments, so that a table's segments share its memory."""
    return Dictionary(data, ratio)


def train_dictionary(sample: Spans) -> Dictionary | None:
    """Return None if `sample` is too small."""
    data, starts, lengths = sample
    pairs = enumerate(zip(starts.tolist(), lengths.tolist(), strict=True))
    samples = [data[i : i + length].tobytes() for n, (i, length) in pairs if n % HOLDOUT_STEP]
    try:
        trained = zstandard.train_dictionary(
            DICTIONARY_BYTES, list(samples), k=200, d=8, level=_LEVEL
        ).as_bytes()
    except zstandard.ZstdError:
        return None
    return load_dictionary(
        trained, Dictionary(trained, 1.0).measure_ratio(sample.slice(HOLDOUT_STEP))
    )


def _wrap_spans(spans: Spans) -> zstandard.BufferWithSegments:
    table = np.column_stack((spans.starts, spans.lengths))
    return zstandard.BufferWithSegments(spans.data.data, table.tobytes())


def _list_buffers(buffers: zstandard.BufferWithSegmentsCollection) -> list[bytes]:
    """Return objects that `len` and `bytes.join` accept, without a copy of their bytes."""
    return list(cast(Iterable[bytes], buffers))
