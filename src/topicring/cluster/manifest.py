"""Turning the options of `init`, `cluster up` and `LocalCluster` into a manifest."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from topicring.model import api
from topicring.model.manifest import MAX_SAMPLE_ROWS, Manifest
from topicring.trust.authority import generate_exchange_id


def build_manifest(options: Mapping[str, Any]) -> Manifest:
    """Use the manifest fields among `options`, and "sample": vectors, or the path of a file."""
    manifest = msgspec.convert({"exchange_id": generate_exchange_id(), **options}, Manifest)
    if (sample := options.get("sample")) is None:
        return manifest
    # Imported here because loading NumPy and numba would slow every other command.
    from topicring.client.files.sampling import read_sample
    from topicring.model.grid import fit_manifest

    if isinstance(sample, str | os.PathLike):
        sample = read_sample(Path(sample), api.describe_exchange(manifest), MAX_SAMPLE_ROWS)
    return fit_manifest(manifest, sample, keep_bounds="bounds" in options)
