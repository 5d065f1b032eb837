"""Removes the damage from a copy before a recovery uses that copy.

The new owner is the only member with rows, and no peer accepts a file that fails its checksum. So a
damaged file would keep its group from ever getting a second member.
"""

import contextlib
import functools
import logging
import math
from collections.abc import Iterable

from topicring.index.segment_file import verify_hot_part
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.keys import split_keys
from topicring.model.ring import PeerInfo
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.recovery.messages import FETCH_COPY_ROWS
from topicring.replica.context import ReplicaContext
from topicring.replica.row_repair import find_unreadable_keys, remove_damage, replace_identical_rows
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import list_segment_files
from topicring.runtime.tasks import gather_results
from topicring.storage.files import Content

logger = logging.getLogger(__name__)

ROWS_PER_FETCH = 512  # About 10 MiB at most.
FETCH_TIMEOUT = 30.0  # The source may have to load a quarantined copy.


def verify_segments(content: Content) -> None:
    """Raise `CorruptDataError` unless the key and the digest of every row are readable.

    A recovery can do without any other part of a copy, and its inspection counts that damage.
    """
    for file in list_segment_files(content):
        verify_hot_part(file)


async def repair_state(
    context: ReplicaContext,
    state: RangeState,
    peers: Iterable[PeerInfo],
    max_lost_count: float = math.inf,
) -> None:
    """Take the unreadable rows from the copies on `peers`, and delete those that none of them has.

    Afterwards, `state` refers to no damaged file. Nothing else may use it meanwhile. Raises if it
    would delete more than `max_lost_count` rows.
    """
    run_in_worker = context.runtime.run_in_worker
    keys = await run_in_worker(functools.partial(find_unreadable_keys, state))
    missing_keys = set(keys)

    async def fetch_rows(peer: PeerInfo) -> None:
        with contextlib.suppress(TopicringError):
            for start in range(0, len(keys), ROWS_PER_FETCH):
                request = b"".join(keys[start : start + ROWS_PER_FETCH])
                reply = await context.endpoint.call(peer, FETCH_COPY_ROWS, request, FETCH_TIMEOUT)
                for data in reply:
                    batch = DescriptorBatch.decode(data, context.manifest.dimensions)
                    replaced = replace_identical_rows(state, batch)
                    missing_keys.difference_update(split_keys(replaced.key_data))

    await gather_results(*(fetch_rows(p) for p in peers if p.version >= PROTOCOL_VERSION_7))
    if len(missing_keys) > max_lost_count:
        raise UnavailableError(
            f"{len(missing_keys):,} descriptors of its copy are unreadable, and the grant states "
            f"{max_lost_count:,}. Upgrade the survivors of release 0.6, and request a new grant "
            "on an upgraded peer"
        )
    for key in sorted(missing_keys):
        logger.error("deleting descriptor %s: no reachable copy of it is readable", key.hex())
    lost_keys = b"".join(sorted(missing_keys))
    await run_in_worker(lambda: remove_damage(state, lost_keys, context.disk.files))
