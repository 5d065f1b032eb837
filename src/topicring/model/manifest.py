"""The exchange manifest: the settings that `init` fixes and every peer must share."""

import functools
import hashlib
import math
import unicodedata
from typing import Literal

import msgspec

from topicring.curve.interval import MAX_SHORT_DIMENSIONS
from topicring.curve.tiles import Tiles
from topicring.model.encoder import EncoderSpec
from topicring.model.errors import InvalidRequestError

Metric = Literal["l2", "cosine"]

MIN_DIMENSIONS = 2
MAX_DIMENSIONS = 1024
MIN_GROUP_SIZE = 5
MAX_GROUP_SIZE = 20
# Of a sample to which a grid is fitted. A larger one is reduced to a random subset.
MIN_SAMPLE_ROWS = 1000
MAX_SAMPLE_ROWS = 100_000
# The ring size for which a grid is fitted. The default has the ranges of 275 to 1,150 peers.
DEFAULT_EXPECTED_PEERS = 1000
MAX_EXPECTED_PEERS = 100_000
# The exchange and the queries for which a fit predicts the fan-out.
ASSUMED_ROWS_PER_PEER = 12_500
ASSUMED_K = 20

_decode_tiles = functools.lru_cache(maxsize=4)(Tiles)


class Fit(msgspec.Struct, frozen=True, kw_only=True):
    """The result of fitting a grid to a sample."""

    sample_digest: str
    expected_peers: int
    tile_paths: tuple[int, ...]  # Empty if the default grid was kept.
    # The mean ranges that a query should contact with `expected_peers`, on either grid.
    fitted_fanout: float
    default_fanout: float

    @property
    def expected_fanout(self) -> float:
        return self.fitted_fanout if self.tile_paths else self.default_fanout


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    exchange_id: str
    dimensions: int = 16
    metric: Metric = "l2"
    # The default keeps the coordinates 0 and 1 off every seam of the curve.
    bounds: tuple[float, float] = (-1.0, 2.0)
    group_size: int | Literal["auto"] = "auto"
    topic_space: str = "default"
    axis_labels: tuple[str, ...] | None = None
    # An encoded PlaneTree. While unset, the field is absent from the encoding and the digest.
    planes: bytes | msgspec.UnsetType = msgspec.UNSET
    cells: bytes | msgspec.UnsetType = msgspec.UNSET  # Encoded Cells, which `planes` divide.
    rotation: bytes | msgspec.UnsetType = msgspec.UNSET  # Of a wide exchange that had a sample.
    # Unset without a sample, and in an exchange of release 0.3. It never affects a key.
    fit: Fit | msgspec.UnsetType = msgspec.UNSET
    # Whether a registration must declare `topic_space`. Never False, which would change the digest.
    requires_topic_space: bool | msgspec.UnsetType = msgspec.UNSET
    encoder: EncoderSpec | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if not MIN_DIMENSIONS <= self.dimensions <= MAX_DIMENSIONS:
            raise InvalidRequestError(
                f"dimensions must be in {MIN_DIMENSIONS}..{MAX_DIMENSIONS}, got {self.dimensions}"
            )
        low, high = self.bounds
        if not (math.isfinite(high - low) and low < high):
            raise InvalidRequestError(f"bounds must be finite with low < high, got {low}, {high}")
        # Integer bounds would encode differently, and so change the digest.
        msgspec.structs.force_setattr(self, "bounds", (float(low), float(high)))
        if self.group_size != "auto" and not MIN_GROUP_SIZE <= self.group_size <= MAX_GROUP_SIZE:
            raise InvalidRequestError(
                f"group_size must be 'auto' or in {MIN_GROUP_SIZE}..{MAX_GROUP_SIZE}, "
                f"got {self.group_size}"
            )
        if not self.requires_topic_space:
            msgspec.structs.force_setattr(self, "requires_topic_space", msgspec.UNSET)
        elif not (self.topic_space and all(map(_may_be_printable, self.topic_space))):
            raise InvalidRequestError(
                f"topic_space must be a printable name, got {self.topic_space!r}"
            )
        labels = self.axis_labels
        if labels is not None and not (
            len(labels) == len({label.casefold() for label in labels if label}) == self.dimensions
        ):
            raise InvalidRequestError(
                f"axis_labels must be {self.dimensions} distinct names, got {list(labels)}"
            )
        try:
            self.get_tiles()
        except ValueError as error:
            raise InvalidRequestError(f"fit is invalid: {error}") from None

    @property
    def is_fitted(self) -> bool:
        return bool(self.planes or self.cells)

    @property
    def is_wide(self) -> bool:
        """Whether the vectors are too wide for a bound to exclude a range from a search."""
        return self.dimensions > MAX_SHORT_DIMENSIONS

    def get_tiles(self) -> Tiles | None:
        if self.fit and self.fit.tile_paths:
            return _decode_tiles(self.fit.tile_paths)
        return None

    def compute_digest(self) -> bytes:
        return hashlib.blake2b(msgspec.json.encode(self), digest_size=16).digest()


def require_manifest_format(document: msgspec.Struct, manifest: Manifest) -> None:
    """Give `document` the `format_version` 3 if release 0.5.0 does not understand `manifest`."""
    if manifest.requires_topic_space or manifest.encoder or manifest.is_wide or manifest.cells:
        msgspec.structs.force_setattr(document, "format_version", 3)


def _may_be_printable(character: str) -> bool:
    """A newer Python, which has created the exchange, may know characters that this one lacks."""
    return character.isprintable() or unicodedata.category(character) == "Cn"
