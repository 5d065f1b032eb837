"""Removes the damage from a copy before a recovery uses that copy.

The new owner is the only member with rows, and no peer accepts a file that fails its checksum. So a
damaged file would keep its group from ever getting a second member.
"""

import contextlib
import functools
import logging
from collections.abc import Iterable

from topicring.index.segment_file import verify_hot_part
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.keys import split_keys
from topicring.model.ring import PeerInfo
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.recovery.messages import FETCH_COPY_ROWS
from topicring.recovery.replay import LogReplay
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


async def fetch_unreadable_rows(
    context: ReplicaContext, state: RangeState, peers: Iterable[PeerInfo]
) -> tuple[set[bytes], list[str]]:
    """Replace them from the copies on `peers`. Nothing else may use `state` meanwhile.

    Return the keys that stay unreadable, and the names of the peers that answered every call.
    """
    keys = await context.runtime.run_in_worker(functools.partial(find_unreadable_keys, state))
    missing_keys, checked_names = set(keys), []

    async def fetch_rows(peer: PeerInfo) -> None:
        with contextlib.suppress(TopicringError):
            for start in range(0, len(keys), ROWS_PER_FETCH):
                request = b"".join(keys[start : start + ROWS_PER_FETCH])
                reply = await context.endpoint.call(peer, FETCH_COPY_ROWS, request, FETCH_TIMEOUT)
                for data in reply:
                    batch = DescriptorBatch.decode(data, context.manifest.dimensions)
                    replaced = replace_identical_rows(state, batch)
                    missing_keys.difference_update(split_keys(replaced.key_data))
            checked_names.append(peer.name)

    await gather_results(*(fetch_rows(p) for p in peers if p.version >= PROTOCOL_VERSION_7))
    return missing_keys, sorted(checked_names)


async def repair_state(
    context: ReplicaContext, replay: LogReplay, peers: Iterable[PeerInfo], max_lost_count: float
) -> None:
    """Take the unreadable rows from the copies on `peers`, and delete those that none of them has.

    Afterwards, the state refers to no damaged file. Raises if it would lack more than
    `max_lost_count` rows, with those that `replay` has omitted.
    """
    state = replay.state
    missing_keys, _ = await fetch_unreadable_rows(context, state, peers)
    if (lost_count := len(missing_keys) + replay.omitted_row_count) > max_lost_count:
        raise UnavailableError(
            f"{lost_count:,} descriptors of its copy are unreadable, and the grant states "
            f"{max_lost_count:,} that no survivor has. Start every survivor, upgrade those of "
            "release 0.6, and request a new grant on an upgraded peer"
        )
    for key in sorted(missing_keys):
        logger.error("deleting descriptor %s: no reachable copy of it is readable", key.hex())
    lost_keys = b"".join(sorted(missing_keys))
    await context.runtime.run_in_worker(lambda: remove_damage(state, lost_keys, context.disk.files))
