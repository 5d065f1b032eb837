"""The ring's limit on metadata. Release 0.5 cannot decode a row past its own, lower one.

Rows move between ranges, so the limit rises only once no group has a peer of that release. A group
admits no such peer again, so a map that shows this stays right.
"""

import itertools

from topicring.gossip.range_map import RangeMap
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import (
    MAX_METADATA_BYTES,
    VERSION_5_METADATA_BYTES,
    count_metadata_bytes,
)
from topicring.model.errors import ErrorReason, InvalidRequestError, UnavailableError
from topicring.model.versions import PROTOCOL_VERSION_6


def get_metadata_limit(range_map: RangeMap) -> int:
    is_mixed = any(route.record.protocol_version < PROTOCOL_VERSION_6 for route in range_map.routes)
    return VERSION_5_METADATA_BYTES if is_mixed else MAX_METADATA_BYTES


def check_metadata_sizes(range_map: RangeMap, batch: DescriptorBatch) -> None:
    """Raise unless every peer that may come to hold the rows of `batch` can decode them."""
    if len(batch.payloads) <= VERSION_5_METADATA_BYTES:
        return
    is_upgraded = get_metadata_limit(range_map) == MAX_METADATA_BYTES
    if is_upgraded and range_map.is_complete:
        return
    for row, (start, stop) in enumerate(itertools.pairwise(batch.offsets.tolist())):
        byte_count = count_metadata_bytes(batch.payloads, start, stop)
        if byte_count <= VERSION_5_METADATA_BYTES:
            continue
        if is_upgraded:
            raise UnavailableError(
                f"metadata over {VERSION_5_METADATA_BYTES} bytes needs the release of every range, "
                "and this peer's map has a gap"
            )
        message = (
            f"metadata must be at most {VERSION_5_METADATA_BYTES} bytes of JSON until every peer "
            f"of the exchange runs release 0.6, got {byte_count} bytes"
        )
        if len(batch) == 1:
            raise InvalidRequestError(message)
        raise InvalidRequestError(f"descriptors[{row}].{message}", reason=ErrorReason.INVALID_ITEM)
