"""A leader's check of the token of each write, so that a faulty entry peer changes no other rows.

It runs before the append and never on apply: clocks and revocations differ between members.
"""

import itertools
import logging
import math
from collections.abc import Callable

from topicring.curve.interval import CURVE_BYTES, DIGEST_BYTES, KEY_BYTES
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import compute_digests, encode_payload_prefix
from topicring.model.errors import ForbiddenError, UnauthenticatedError
from topicring.model.source_markers import compute_marker_prefix, decode_sources
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import WriteKind, WriteRequest
from topicring.replica.state.range_state import RangeState
from topicring.trust.tokens import Claims

logger = logging.getLogger(__name__)

REFUSAL_LOG_INTERVAL = 10.0


class WriteAuthorizer:
    def __init__(
        self,
        verify_token: Callable[[str, float], Claims],
        get_time: Callable[[], float],
    ) -> None:
        self._verify_token = verify_token
        self._get_time = get_time
        self._next_log_time = -math.inf

    def check_request(
        self, request: WriteRequest, write: Write, state: RangeState, voter_time: float
    ) -> None:
        """Raise unless the token permits `write`, or all of its rows were applied before."""
        try:
            claims = self._verify_token(request.token, voter_time)
            if not claims.is_administrator:
                _check_publisher(write, claims.publisher)
        except (UnauthenticatedError, ForbiddenError) as error:
            if not state.find_new_rows(write).any():
                return
            if (now := self._get_time()) >= self._next_log_time:
                self._next_log_time = now + REFUSAL_LOG_INTERVAL
                logger.warning("refused a write from entry peer %s: %s", request.entry_peer, error)
            raise


def _check_publisher(write: Write, publisher: str) -> None:
    if write.scope != publisher.encode():
        subject = f"use the request ids of {write.scope.decode(errors='replace')!r}"
    elif write.rows is not None and not _are_own_rows(write.rows, publisher):
        subject = "register a row with another publisher or id"
    elif write.kind is WriteKind.DELETION and write.publisher != publisher:
        subject = "delete the rows of other publishers"
    elif write.kind is WriteKind.MARKER and not _are_own_markers(write.keys, publisher):
        subject = "mark the sources of other publishers"
    else:
        return
    raise ForbiddenError(f"the token of publisher {publisher!r} cannot {subject}")


def _are_own_rows(rows: DescriptorBatch, publisher: str) -> bool:
    """A registration replaces the row that has its id, so the id must be `publisher`'s too."""
    offsets, payloads = memoryview(rows.offset_data).cast("I"), rows.payloads
    prefixes = itertools.repeat(encode_payload_prefix(publisher))
    if not all(map(payloads.startswith, prefixes, offsets, offsets[1:])):
        return False
    try:
        sources = decode_sources(payloads, offsets)
    except (ValueError, RecursionError):
        return False
    digests = compute_digests([publisher] * len(sources), sources, rows.vector_data)
    keys = rows.key_data
    starts = range(CURVE_BYTES, len(keys), KEY_BYTES)
    return digests == [keys[start : start + DIGEST_BYTES] for start in starts]


def _are_own_markers(keys: bytes, publisher: str) -> bool:
    prefix = compute_marker_prefix(publisher)
    return keys.startswith(prefix) and keys[-KEY_BYTES:].startswith(prefix)  # They ascend.
