"""The sources and metadata of benchmark descriptors.

Row sizes:
    tiny       A source of 57 characters that differs from the others only in digits; no metadata.
    realistic  A source of 100 characters, and 0.5 to 1 KiB of metadata, mostly text.
"""

import functools
import string
from typing import Any, Literal

import numpy as np
from xxhash import xxh3_64_intdigest

from topicring.bench.workload import MODEL_SEED, compute_zipf_weights, format_source

RowSize = Literal["tiny", "realistic"]

_SLUG_LENGTH = 42
_VOCABULARY_SIZE = 30_000
_CORPUS_WORD_COUNT = 600_000
_LICENSES = ("CC-BY-4.0", "CC0-1.0", "ODbL-1.0", "CC-BY-NC-4.0")


def format_loaded_source(index: int, row_size: RowSize) -> str:
    source = format_source(index)
    if row_size == "tiny":
        return source
    return f"{source[:-12]}{format_slug(source)}/{source[-12:]}"


def format_slug(seed: str) -> str:
    return _select_text(xxh3_64_intdigest(seed.encode()), _SLUG_LENGTH).replace(" ", "-")


def parse_loaded_source(source: str, row_size: RowSize) -> int | None:
    """Return the row index of a bulk-loaded descriptor; None for any other source."""
    digits = source[-12:]
    is_loaded = digits.isdecimal() and source == format_loaded_source(int(digits), row_size)
    return int(digits) if is_loaded else None


def derive_metadata(source: str, row_size: RowSize) -> dict[str, Any] | None:
    if row_size == "tiny":
        return None
    digest = xxh3_64_intdigest(source.encode())
    return {
        "title": _select_text(digest, 60),
        "description": _select_text(digest >> 24, 350 + digest % 490),
        "license": _LICENSES[(digest >> 12) % len(_LICENSES)],
        "year": 1990 + (digest >> 16) % 37,
        "size_bytes": digest >> 32,
    }


def _select_text(digest: int, length: int) -> str:
    corpus = _build_corpus()
    start = digest % (len(corpus) - length)
    return corpus[start : start + length]


@functools.cache
def _build_corpus() -> str:
    """Return about 4 MB of invented words with Zipf-distributed frequencies."""
    rng = np.random.default_rng(MODEL_SEED)
    letters = "".join(rng.choice(list(string.ascii_lowercase), 10 * _VOCABULARY_SIZE))
    lengths = rng.integers(2, 11, _VOCABULARY_SIZE).tolist()
    words = [letters[10 * index : 10 * index + length] for index, length in enumerate(lengths)]
    weights = compute_zipf_weights(_VOCABULARY_SIZE, 1.0)
    return " ".join(words[index] for index in rng.choice(len(words), _CORPUS_WORD_COUNT, p=weights))
