"""Catching up from the leader's disk, which keeps committed entries for longer than its memory.

A follower that the leader's memory cannot serve pulls them. A batch acts like a delayed append from
that leader, and the leader's stream takes over once the follower has reached it.
"""

import asyncio
import logging
from collections.abc import Callable

from topicring.model.errors import TopicringError
from topicring.model.ring import MemberId
from topicring.raft.core.errors import NotLeaderError
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier
from topicring.raft.driver.file_methods import FETCH_ENTRIES, EntryBatch, EntryRequest
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.parts import MAX_FIRST_STALL_TIMEOUT, MAX_PART_BYTES, PartFetcher
from topicring.runtime.environment import Runtime
from topicring.storage.disk import Disk, DiskSpace

logger = logging.getLogger(__name__)

# Every member keeps this share of its state's size in old logs, in case it comes to lead.
_SPARE_LOG_SHARE = 1 / 8
_MAX_SPARE_LOG_BYTES = 64 << 20
_MAX_BACKLOG_BYTES = 4 << 20  # Of the pulled entries that are not yet applied and synced.
_POLL_PERIOD = 0.02
_MAX_FAILURE_COUNT = 2


class EntrySource:
    def __init__(self, disk: Disk, node: Node, applier: Applier) -> None:
        self._disk = disk
        self._node = node
        self._applier = applier

    def limit_old_logs(self, space: DiskSpace) -> None:
        """Keep what a member lacks while that is smaller than a copy, and uses no reserve."""
        size, leader = self._applier.machine.estimate_size(), self._node.leader
        spare_bytes = min(int(_SPARE_LOG_SHARE * size.snapshot_bytes), _MAX_SPARE_LOG_BYTES)
        if self._node.local.lease.is_deferred:  # A standby member is not about to lead.
            spare_bytes = 0
        followers = leader.tracker.followers.values() if leader else ()
        needed_index = min((follower.synced_index for follower in followers), default=None)
        unused_bytes = space.count_spare_bytes(size) - space.optional_bytes
        max_bytes = min(size.snapshot_bytes, unused_bytes // 2)
        self._disk.limit_old_logs(min(spare_bytes, max_bytes), max_bytes, needed_index)

    def has_entries(self, first_index: int) -> bool:
        return first_index > self._disk.get_first_index()

    async def serve_entries(self, request: EntryRequest) -> EntryBatch | None:
        local = self._node.local
        if self._node.leader is None or local.term != request.term:
            raise NotLeaderError(f"this member does not lead term {request.term}")
        result = await self._disk.read_entries(
            request.previous_index,
            min(local.log.commit_index, local.log.synced_index),
            min(request.max_bytes, MAX_PART_BYTES),
        )
        if result is None:
            return None
        if result.remaining_bytes > self._applier.machine.estimate_size().snapshot_bytes:
            return None
        return EntryBatch(result.previous_term, tuple(result.entries))


class EntryPuller:
    def __init__(
        self,
        runtime: Runtime,
        node: Node,
        applier: Applier,
        messenger: Messenger,
        can_act: Callable[[], bool],
    ) -> None:
        self._runtime = runtime
        self._node = node
        self._applier = applier
        self._messenger = messenger
        self._can_act = can_act
        self._fetcher: PartFetcher | None = None
        self._failure_count = 0

    async def pull_entries(self) -> bool:
        """Append at most one batch. Return False if this member needs a copy of the state."""
        local, messenger = self._node.local, self._messenger
        log, leader_id = local.log, local.leader_id
        if leader_id is None or not log.last_index or not (leader := messenger.get_peer(leader_id)):
            return False
        done_index = min(self._applier.applied_index, log.synced_index)
        if log.count_bytes(done_index, log.commit_index) > _MAX_BACKLOG_BYTES:
            await asyncio.sleep(_POLL_PERIOD)
            return True
        fetcher, self._fetcher = self._fetcher, None
        if fetcher is None or fetcher.source != leader:
            fetcher = PartFetcher(
                self._runtime, messenger.endpoint, leader, MAX_FIRST_STALL_TIMEOUT
            )
        # The log's uncommitted entries may differ from the leader's.
        for index in dict.fromkeys([log.last_index, self._node.follower.get_committed_index()]):
            if await self._pull_batch(fetcher, leader_id, index):
                return True
        return False

    async def _pull_batch(self, fetcher: PartFetcher, leader_id: MemberId, index: int) -> bool:
        """Return False if the leader cannot continue this log after `index`."""
        local, follower, identity = self._node.local, self._node.follower, self._messenger.identity
        request = EntryRequest(
            identity.group_id, leader_id, identity.member_id, local.term, index, fetcher.max_bytes
        )

        def is_needed() -> bool:
            is_same_leader = self._node.follower is follower and local.leader_id == leader_id
            return is_same_leader and follower.needs_snapshot

        call = asyncio.ensure_future(fetcher.fetch_part(FETCH_ENTRIES, request))
        try:
            while is_needed() and not call.done():
                await asyncio.wait([call], timeout=local.timing.heartbeat_interval)
            batch = call.result() if call.done() else None
        except TopicringError as error:
            # A copy is far more costly than another attempt.
            logger.info("could not fetch stored entries: %s", error)
            batch, self._failure_count = EntryBatch(0, ()), self._failure_count + 1
            if self._failure_count > _MAX_FAILURE_COUNT:
                return not is_needed()
        finally:
            call.cancel()
        if batch is None or not is_needed():
            return not is_needed()
        if not (batch.entries and self._can_act()):
            await asyncio.sleep(local.timing.heartbeat_interval)
            return True
        if not follower.append_committed_entries(index, batch.previous_term, batch.entries):
            return False
        fetcher.record_part(local.log.count_bytes(index, batch.entries[-1].index))
        self._fetcher, self._failure_count = fetcher, 0
        return True
