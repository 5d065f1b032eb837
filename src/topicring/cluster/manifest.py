"""Turning the options of `init`, `cluster up` and `LocalCluster` into a manifest.

NumPy and numba are imported only for a sample, because loading them would slow every command.
"""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from topicring.balancing.counts import AUTO_RANGE_COUNT, compute_range_count
from topicring.curve.interval import MAX_SHORT_DIMENSIONS
from topicring.model import api
from topicring.model.encoder import EncoderSpec
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import (
    ASSUMED_K,
    ASSUMED_ROWS_PER_PEER,
    DEFAULT_EXPECTED_PEERS,
    MAX_EXPECTED_PEERS,
    MAX_SAMPLE_ROWS,
    Manifest,
)
from topicring.server.compilation_log import log_compilation
from topicring.trust.authority import generate_exchange_id

if TYPE_CHECKING:
    from topicring.model.vectors import Vectors

# Besides these, the options are the fields of a manifest.
FIT_OPTION_NAMES = ("sample", "dialect", "text_columns", "expected_peers")


def parse_manifest(options: Mapping[str, Any]) -> Manifest:
    """Return the manifest of `options`, without fitting it or loading its encoder."""
    is_file = isinstance(options.get("sample"), str | os.PathLike)
    if options.get("dialect") is not None and not is_file:
        raise InvalidRequestError("dialect requires a sample that is a file")
    if options.get("text_columns") and not (is_file and options.get("encoder")):
        raise InvalidRequestError("--text-column requires --encoder, and a --sample file")
    peer_count = options.get("expected_peers")
    if peer_count is not None:
        if options.get("sample") is None:
            raise InvalidRequestError("expected_peers requires a sample")
        if not (isinstance(peer_count, int) and 1 <= peer_count <= MAX_EXPECTED_PEERS):
            raise InvalidRequestError(
                f"expected_peers must be an integer in 1..{MAX_EXPECTED_PEERS}, got {peer_count!r}"
            )
    fields = {
        "exchange_id": generate_exchange_id(),
        "requires_topic_space": "topic_space" in options,
    }
    fields |= options
    if not isinstance(fields.get("encoder"), EncoderSpec):
        fields.pop("encoder", None)
    return msgspec.convert(fields, Manifest)


def build_manifest(
    options: Mapping[str, Any], default_peer_count: int = DEFAULT_EXPECTED_PEERS
) -> Manifest:
    """Return the manifest of `options`, fitted to their "sample": vectors, or a file's path."""
    manifest = parse_manifest(options)
    if options.get("encoder") is not None:
        from topicring.cluster.encoder_options import apply_encoder

        options = apply_encoder(options, manifest)
        manifest = parse_manifest(options)
    _check_axis_labels(manifest)
    if options.get("sample") is None:
        return manifest
    from topicring.model.fitting import fit_manifest

    peer_count = options.get("expected_peers") or default_peer_count
    range_count = compute_range_count(manifest, peer_count)
    if range_count > AUTO_RANGE_COUNT:
        range_count -= range_count % 4  # So a half and a quarter of the ranges are aligned too.
    vectors = _load_sample(manifest, options)
    with log_compilation():
        keep_bounds = "bounds" in options
        return fit_manifest(manifest, vectors, peer_count, range_count, keep_bounds=keep_bounds)


def check_fit_matches(options: Mapping[str, Any], existing: Manifest) -> None:
    """Refuse an "encoder", "sample" or "expected_peers" other than those of `existing`."""
    if options.get("encoder") is not None:
        from topicring.cluster.encoder_options import check_encoder_matches

        check_encoder_matches(options["encoder"], existing)
        return  # The vectors of a sample of texts differ between machines.
    if options.get("sample") is None or (existing.planes and not existing.fit):
        return  # Release 0.3 recorded neither.
    from topicring.model.fitting import compute_sample_digest

    digest = compute_sample_digest(_load_sample(existing, options))
    if not existing.fit or digest != existing.fit.sample_digest:
        raise InvalidRequestError(
            "sample does not give the grid that was fixed at creation; omit it to keep that grid"
        )
    if options.get("expected_peers") not in (None, existing.fit.expected_peers):
        raise InvalidRequestError(
            f"expected_peers was fixed at creation as {existing.fit.expected_peers}, "
            f"and cannot become {options['expected_peers']}"
        )


def describe_fit(manifest: Manifest) -> str:
    """Return a line for the operator; empty if there was no sample."""
    if not (fit := manifest.fit):
        return ""
    if manifest.is_wide:
        return "Fitted the cells and the rotation to the sample."
    estimate = (
        f"With {fit.expected_peers:,} peers and {ASSUMED_ROWS_PER_PEER * fit.expected_peers:,} "
        f"descriptors, a top-{ASSUMED_K} query should contact about"
    )
    if manifest.is_fitted:
        return (
            f"Fitted the grid to the sample. {estimate} {fit.fitted_fanout:.1f} peers; "
            f"on the default grid, {fit.default_fanout:.1f}."
        )
    return (
        f"Kept the default grid, which suits the sample better. {estimate} "
        f"{fit.default_fanout:.1f} peers; on a fitted grid, {fit.fitted_fanout:.1f}."
    )


def describe_width(manifest: Manifest) -> str:
    """Return what the number of dimensions costs, and what the other choice would."""
    if not manifest.is_wide:
        text = (
            f"At {manifest.dimensions} dimensions, a query contacts only the ranges near it, so "
            "the exchange can grow to hundreds of millions of descriptors."
        )
        if manifest.encoder and manifest.encoder.projection:
            text += (
                " Answers are exact for the shortened vectors, but miss most of the model's own "
                "nearest texts (two thirds, with all-MiniLM-L6-v2 at 32 dimensions). Omit "
                "--dimensions to keep them."
            )
        return text
    text = (
        f"At {manifest.dimensions} dimensions, each copy of a vector takes "
        f"{4 * manifest.dimensions:,} bytes of disk, and an exact query searches every range, "
        "which suits about 10 million descriptors. For more, give queries max_ranges, or use at "
        f"most {MAX_SHORT_DIMENSIONS} dimensions."
    )
    if not manifest.is_fitted:
        text += " Without --sample, searches are slower, and max_ranges misses far more results."
    return text


def _check_axis_labels(manifest: Manifest) -> None:
    """Only for a new exchange: an existing one cannot change its labels."""
    axes = {f"v{axis}": axis for axis in range(manifest.dimensions)}
    for axis, label in enumerate(manifest.axis_labels or ()):
        if (other_axis := axes.get(label.strip().casefold(), axis)) != axis:
            raise InvalidRequestError(
                f"axis_labels must not call axis {axis} {label!r}, which always names axis "
                f"{other_axis}; the axes are numbered from v0"
            )


def _load_sample(manifest: Manifest, options: Mapping[str, Any]) -> "Vectors":
    from topicring.files.sampling import read_sample
    from topicring.model.fitting import prepare_sample

    sample = options["sample"]
    if isinstance(sample, str | os.PathLike):
        exchange = api.describe_exchange(manifest)
        sample = read_sample(Path(sample), exchange, MAX_SAMPLE_ROWS, options.get("dialect"))
    return prepare_sample(manifest, sample)
