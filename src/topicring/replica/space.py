"""Keeps a reserve on a group's disks: registrations stop, while reads and deletions go on.

The reserve is room for one more snapshot, without which deletions could free no space, plus a
margin for the log. A member whose reserve is in use tells the voters. A few such members do not
stop the group: like any other failed disk, theirs are replaced once they are full.
"""

import logging
from collections.abc import Callable

from topicring.model.errors import InsufficientStorageError
from topicring.model.ring import COPY_COUNT, GroupId, Member, MemberId
from topicring.raft.driver.log import ReplicatedLog
from topicring.raft.storage.disk import DiskFailedError
from topicring.replica.commands import DecodedCommand, Write
from topicring.replica.context import ReplicaContext
from topicring.replica.machine import RangeMachine
from topicring.replica.messages import MAX_WRITE_BYTES
from topicring.runtime.diagnostics import ActiveWarning, format_bytes
from topicring.runtime.tasks import Signal
from topicring.transport.method import Method

logger = logging.getLogger(__name__)

REPORT_LOW_SPACE: Method[tuple[GroupId, MemberId], None] = Method(
    29, tuple[GroupId, MemberId], None
)
IDLE_CHECK_PERIOD = 15.0
_REPORT_PERIOD = 1.0
_REPORT_LIFETIME = 3.0
_CHECKS_PER_MARGIN = 32


class SpaceMonitor:
    def __init__(
        self,
        context: ReplicaContext,
        log: ReplicatedLog,
        machine: RangeMachine,
        on_failure: Callable[[Exception], None],
    ) -> None:
        self.warning = ActiveWarning(logger)
        self._context = context
        self._log = log
        self._machine = machine
        self._on_failure = on_failure
        self._report_expiries: dict[MemberId, float] = {}
        self._bytes_until_check = 0
        self._check_due = Signal()

    async def run(self) -> None:
        """The checks also tell an idle member that its files have disappeared."""
        while True:
            try:
                await self._check_space()
            except DiskFailedError as error:
                self._on_failure(error)
                return
            period = _REPORT_PERIOD if self.warning.message else IDLE_CHECK_PERIOD
            await self._check_due.wait_for(lambda: self._bytes_until_check < 0, period)

    def record_command(self, command: DecodedCommand) -> None:
        if type(command) is not Write:
            self._bytes_until_check -= MAX_WRITE_BYTES  # A handoff step may hold rows.
        elif command.rows is not None:
            self._bytes_until_check -= command.rows.byte_count
        if self._bytes_until_check < 0:
            self._check_due.notify()

    def record_report(self, member_id: MemberId) -> None:
        self._report_expiries[member_id] = self._context.runtime.get_time() + _REPORT_LIFETIME

    def check_room(self) -> None:
        """On the leader, raise unless the voters with room could go on without the others."""
        if not self._report_expiries:
            return
        now = self._context.runtime.get_time()
        expiries = self._report_expiries = {
            member_id: expiry for member_id, expiry in self._report_expiries.items() if expiry > now
        }
        voters = self._get_voters()
        full_names = [voter.peer.name for voter in voters if voter.id in expiries]
        room_count = sum(
            voter.id not in expiries
            and self._log.get_member_health(voter.id).silence < _REPORT_LIFETIME
            for voter in voters
        )
        if full_names and room_count < max(COPY_COUNT, len(voters) // 2 + 1):
            raise InsufficientStorageError(
                f"the disks of {', '.join(full_names)} are nearly full, so their range takes no "
                "new descriptors; delete descriptors, or have the operators add space"
            )

    def _get_voters(self) -> list[Member]:
        return [member for member in self._log.configuration.members if member.is_voter]

    async def _check_space(self) -> None:
        space = await self._context.disk.measure_space()
        self._bytes_until_check = space.margin_bytes // _CHECKS_PER_MARGIN
        reserve_bytes = self._machine.estimate_size().byte_count + space.margin_bytes
        if space.free_bytes >= reserve_bytes:
            self.warning.clear()
            return
        self.warning.set(
            f"the data directory's disk has {format_bytes(space.free_bytes)} free, less than its "
            f"reserve of {format_bytes(reserve_bytes)}; add space or delete descriptors. The range "
            "refuses registrations unless 3 other voters have room"
        )
        identity = self._log.identity
        self.record_report(identity.member_id)
        for voter in self._get_voters():
            if voter.id != identity.member_id:
                report = identity.group_id, identity.member_id
                self._context.endpoint.send(voter.peer, REPORT_LOW_SPACE, report)
