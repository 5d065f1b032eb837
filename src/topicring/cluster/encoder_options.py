"""The manifest of an exchange with an encoder, and the check of the option on a restart."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from topicring.encoder.encoder import create_encoder, load_encoder
from topicring.files.sampling import read_sample_texts
from topicring.model import api
from topicring.model.encoder import (
    EncoderSpec,
    format_topic_space,
    validate_text,
)
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import MAX_SAMPLE_ROWS, MIN_SAMPLE_ROWS, Manifest
from topicring.runtime.files import is_regular_file
from topicring.trust.authority import AUTHORITY_FILE, Authority

_EXCLUDED_NAMES = ("topic_space", "axis_labels")


def apply_encoder(options: Mapping[str, Any], manifest: Manifest) -> dict[str, Any]:
    """Return `options` with the fields that the encoder sets, and a sample of texts as vectors."""
    if options.get("metric", "cosine") != "cosine" or any(map(options.get, _EXCLUDED_NAMES)):
        raise InvalidRequestError(
            "encoder sets the metric to cosine and names the topic space, and its axes have no "
            "meaning; omit metric, topic_space and axis_labels"
        )
    texts = _read_texts(options, manifest)
    spec = _read_exchange_encoder(options["encoder"])
    encoder = load_encoder(spec) if spec else create_encoder(options["encoder"])
    dimensions = options.get("dimensions", encoder.dimensions)
    if spec and dimensions != encoder.dimensions:
        raise InvalidRequestError(
            f"dimensions must be {encoder.dimensions}, as in the exchange {options['encoder']}, "
            f"got {dimensions}; to change them, pass the model {spec.model} as the encoder"
        )
    if dimensions > encoder.dimensions:
        raise InvalidRequestError(
            f"dimensions must be at most the encoder's {encoder.dimensions}, got {dimensions}"
        )
    if dimensions < encoder.dimensions and texts is None:
        raise InvalidRequestError(
            f"dimensions={dimensions} keeps the principal components of the encoder's "
            f"{encoder.dimensions}, so it needs typical texts: pass --sample and --text-column. "
            "To keep the vectors of an existing exchange, pass its directory as the encoder"
        )
    result = dict(options)
    if texts is not None:
        vectors = encoder.embed_texts(texts)
        if dimensions < encoder.dimensions:
            encoder = encoder.fit_projection(vectors, dimensions)
            vectors = encoder.project_embeddings(vectors)
        result |= {"sample": vectors, "dialect": None}
    return result | {
        "dimensions": dimensions,
        "metric": "cosine",
        "topic_space": format_topic_space(encoder.spec),
        "encoder": encoder.spec,
        "text_columns": (),
    }


def check_encoder_matches(model: str | os.PathLike[str], existing: Manifest) -> None:
    """Compare only the name, because the model's current files may differ from the pinned ones."""
    if existing.encoder and existing.encoder == _read_exchange_encoder(model):
        return
    pinned = existing.encoder.model if existing.encoder else None
    if pinned not in (os.fspath(model), os.path.normpath(Path(model).absolute())):
        raise InvalidRequestError(
            f"encoder was fixed at creation as {pinned!r}, and cannot become {os.fspath(model)!r}"
        )


def _read_exchange_encoder(model: str | os.PathLike[str]) -> EncoderSpec | None:
    """Return the encoder of the exchange directory `model`, with its projection; None for a model.

    A projection cannot be fitted again to the same bits, and it names the topic space.
    """
    try:
        if not is_regular_file(Path(model, AUTHORITY_FILE)):
            return None
    except OSError:  # Loading the model reports an unusable path.
        return None
    if not (spec := Authority.load(Path(model)).manifest.encoder):
        raise InvalidRequestError(f"encoder is the exchange {model}, which has no encoder")
    return spec


def _read_texts(options: Mapping[str, Any], manifest: Manifest) -> list[str] | None:
    """Return None if there is no sample, or if it has vectors."""
    sample, columns = options.get("sample"), tuple(options.get("text_columns", ()))
    if columns:
        exchange, dialect = api.describe_exchange(manifest), options.get("dialect")
        texts = read_sample_texts(
            Path(options["sample"]), exchange, MAX_SAMPLE_ROWS, dialect, columns
        )
    elif isinstance(sample, list | tuple) and sample and isinstance(sample[0], str):
        texts = list(map(validate_text, sample[:: -(-len(sample) // MAX_SAMPLE_ROWS)]))
    else:
        return None
    if (count := len(set(texts))) < MIN_SAMPLE_ROWS:
        raise InvalidRequestError(
            f"sample must have at least {MIN_SAMPLE_ROWS:,} distinct texts, got {count:,}"
        )
    return texts
