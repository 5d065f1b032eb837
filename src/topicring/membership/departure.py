"""The `leave` command: the requests that it makes, and the slots that it must wait for."""

import asyncio
from collections.abc import Awaitable, Callable

from topicring.fencing.quarantine_store import QuarantineStore
from topicring.gossip.range_map import RangeMap
from topicring.membership.lifecycle_state import Active, DiskFailed, Gateway, Left, LifecycleState
from topicring.membership.unknown_slots import UnknownSlots
from topicring.model.errors import UnavailableError
from topicring.model.ring import COPY_COUNT, GroupId
from topicring.replica.context import ReplicaContext

POLL_INTERVAL = 0.1
RING_CONTACT_TIMEOUT = 5.0
PROBE_TIMEOUT = 10.0  # Longer than an election.


class Departure:
    def __init__(self, context: ReplicaContext, range_map: RangeMap) -> None:
        self.unknown_slots = UnknownSlots(context.disk, range_map, context.endpoint)
        self.released_group_ids: set[GroupId] = set()  # They have removed this process.
        # `QuarantineStore.added_count` at the last check. A later copy delays the state `Left`.
        self.checked_copy_count = 0
        self._context = context
        self._range_map = range_map
        self._request_count = 0  # Of the `leave` calls in progress.

    @property
    def is_requested(self) -> bool:
        return self._request_count > 0

    async def leave(
        self,
        get_state: Callable[[], LifecycleState],
        wake_main_loop: Callable[[], None],
        quarantine: QuarantineStore,
        check_copies: Callable[[], Awaitable[None]],
    ) -> None:
        """Return once the state is `Left`. `check_copies` raises if a copy is still needed."""

        async def check_quarantine() -> None:
            added_count = quarantine.added_count
            await check_copies()
            self.checked_copy_count = added_count

        await check_quarantine()
        started_at = self._context.runtime.get_time()
        self._request_count += 1
        wake_main_loop()
        try:
            while not isinstance(get_state(), Left):
                if self.checked_copy_count != quarantine.added_count:
                    await check_quarantine()
                    wake_main_loop()
                elif not isinstance(get_state(), Gateway):
                    await self._request_removal(get_state, started_at)
                await asyncio.sleep(POLL_INTERVAL)
        except asyncio.CancelledError:
            if not isinstance(get_state(), Left):  # A peer that has left must stop.
                raise
        finally:
            self._request_count -= 1

    def is_released(self, fits_no_range: bool) -> bool:
        """Return whether no group gives this peer a slot.

        A peer that lost its disk may still have one, and a recovery election needs its vote. It
        therefore joins before it leaves, which also gives it a range map.
        """
        return (
            self.unknown_slots.is_confirmed
            and (bool(self.released_group_ids) or fits_no_range)
            and self.find_slot_group_id() is None
        )

    def find_slot_group_id(self) -> GroupId | None:
        """Return a group whose record lists this peer, and that has not removed it.

        A learner counts: the record does not show a promotion that is appended but not applied.
        """
        name = self._context.endpoint.local.name
        for record in self._range_map.get_records():
            is_listed = any(member.peer.name == name for member in record.members)
            if is_listed and record.group_id not in self.released_group_ids:
                return record.group_id
        return None

    async def _request_removal(
        self, get_state: Callable[[], LifecycleState], started_at: float
    ) -> None:
        get_time = self._context.runtime.get_time
        has_ring = self._context.endpoint.ring_id is not None
        if not has_ring and get_time() > started_at + RING_CONTACT_TIMEOUT:
            raise UnavailableError(
                "the peer has no data and has not reached the ring, where a group may "
                "still need its vote. If it never was a member, stop it"
            )
        if isinstance(get_state(), DiskFailed):
            raise UnavailableError("the disk failed: stop the peer, and it is replaced")
        if obstacle := await self.unknown_slots.find_leave_obstacle():
            if get_time() > started_at + PROBE_TIMEOUT:
                raise UnavailableError(obstacle)
        elif isinstance(state := get_state(), Active) and not (
            await state.membership.request_removal()
        ):
            raise UnavailableError(f"the exchange would have fewer than {COPY_COUNT} healthy peers")
