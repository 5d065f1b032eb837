"""Keeps a reserve of disk and memory: registrations stop, while reads and deletions go on.

It is the space and the memory of the largest merge, without which deletions could free neither,
plus a margin for the log.
A member whose reserve is in use tells the voters. A few such members do not stop the group: they
are replaced once their disks are full, and ask for that once they reach their operators' limits.
"""

import logging
import math
from collections.abc import Callable

from topicring.model.capacity import decode_capacity
from topicring.model.errors import InsufficientStorageError
from topicring.model.ring import COPY_COUNT, GroupId, Member, MemberId
from topicring.protocol.commands import DecodedCommand, Write
from topicring.protocol.method import Method
from topicring.protocol.replica_messages import MAX_WRITE_BYTES
from topicring.protocol.state_size import StateSize
from topicring.raft.driver.log import ReplicatedLog
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.replica.context import ReplicaContext
from topicring.replica.state.machine import RangeMachine
from topicring.runtime.diagnostics import ActiveWarning, format_bytes
from topicring.runtime.tasks import Signal
from topicring.storage.errors import DiskFailedError

logger = logging.getLogger(__name__)

REPORT_LOW_SPACE: Method[tuple[GroupId, MemberId], None] = Method(
    29, tuple[GroupId, MemberId], None
)
# The last field is the member's free bytes beyond its reserves.
REPORT_SPARE_BYTES: Method[tuple[GroupId, MemberId, int], None] = Method(
    116, tuple[GroupId, MemberId, int], None
)
IDLE_CHECK_PERIOD = 15.0
# A peer that stays at its memory limit for this long, though it sheds requests, gives up its copy.
MAX_SHORTAGE_DURATION = 30.0
_REPORT_PERIOD = 1.0
_REPORT_LIFETIME = 3.0
_CHECKS_PER_MARGIN = 32
_CONSEQUENCE = "The range refuses registrations unless 3 other voters have room"


class SpaceMonitor:
    def __init__(
        self,
        context: ReplicaContext,
        log: ReplicatedLog,
        machine: RangeMachine,
        on_failure: Callable[[Exception], None],
    ) -> None:
        self.warning = ActiveWarning(logger)
        self.memory_warning = ActiveWarning(logger)
        self.stored_bytes = 0
        self.margin_bytes = 0
        self.is_over_limit = False  # From reaching a limit until both reserves are free again.
        self.limit_reached = Signal()
        self._context = context
        self._log = log
        self._machine = machine
        self._on_failure = on_failure
        self._report_expiries: dict[MemberId, float] = {}
        self._spare_reports: dict[MemberId, tuple[int, float]] = {}  # Bytes, and expiry.
        self._spare_memory_bytes = math.inf
        self._shortage_start = math.inf  # Since when no memory has been free.
        self._bytes_until_check = -1
        self._check_due = Signal()

    async def run(self) -> None:
        """The checks also tell an idle member that its files have disappeared."""
        try:
            while True:
                await self._check_space()
                is_low = self.warning.message or self.memory_warning.message
                period = _REPORT_PERIOD if is_low else IDLE_CHECK_PERIOD
                await self._check_due.wait_for(lambda: self._bytes_until_check < 0, period)
        except DiskFailedError as error:
            self._on_failure(error)
        finally:
            budget = self._context.runtime.memory_budget
            budget.range_reserve_bytes = budget.log_bytes = 0

    def record_command(self, command: DecodedCommand) -> None:
        if type(command) is not Write:
            self._bytes_until_check -= MAX_WRITE_BYTES  # A handoff step may hold rows.
        elif command.rows is not None:
            self._bytes_until_check -= command.rows.byte_count
        else:
            self._bytes_until_check -= 2 * len(command.keys)  # In the log, and in the records.
        if self._bytes_until_check < 0:
            self._check_due.notify()

    def record_report(self, member_id: MemberId) -> None:
        self._report_expiries[member_id] = self._context.runtime.get_time() + _REPORT_LIFETIME

    def record_spare_bytes(self, member_id: MemberId, byte_count: int) -> None:
        now = self._context.runtime.get_time()
        self._spare_reports = {
            key: report for key, report in self._spare_reports.items() if report[1] > now
        }
        self._spare_reports[member_id] = byte_count, now + IDLE_CHECK_PERIOD + _REPORT_LIFETIME

    def find_exceeded_spare_bytes(self, scope: bytes) -> int | None:
        """Return the fewest spare bytes of any voter, if the records of `scope` take more."""
        if not self._spare_reports:
            return None
        now, cost = self._context.runtime.get_time(), self._estimate_record_cost(scope)
        reports = filter(None, (self._spare_reports.get(voter.id) for voter in self._get_voters()))
        return min((count for count, end in reports if end > now and count < cost), default=None)

    def find_free_record_bytes(self) -> float:
        """Return how far the records can grow before the range lacks the voters that it needs.

        It is infinite while enough voters have more room than the records take.
        """
        if not self._spare_reports:
            return math.inf
        now, voters = self._context.runtime.get_time(), self._get_voters()
        reports = (self._spare_reports.get(voter.id, (0, now)) for voter in voters)
        spare_bytes = sorted(
            (count if end > now else math.inf for count, end in reports), reverse=True
        )
        return spare_bytes[: max(COPY_COUNT, len(voters) // 2 + 1)][-1] / 2

    def _estimate_record_cost(self, scope: bytes | None = None) -> int:
        """A record takes its own size, and enlarges the reserve by as much."""
        return 2 * self._machine.state.history.estimate_bytes(scope)[1]

    def check_capacity(self) -> None:
        """On the leader, raise unless the voters with room could go on without the others."""
        if not self._report_expiries:
            return
        now = self._context.runtime.get_time()
        expiries = self._report_expiries = {
            member_id: expiry for member_id, expiry in self._report_expiries.items() if expiry > now
        }
        voters = self._get_voters()
        full_names = [voter.peer.name for voter in self.list_low_space_voters()]
        available_voter_count = sum(
            voter.id not in expiries
            and self._log.get_member_health(voter.id).silence < _REPORT_LIFETIME
            for voter in voters
        )
        if full_names and available_voter_count < max(COPY_COUNT, len(voters) // 2 + 1):
            raise InsufficientStorageError(
                f"the disks or the memory of {', '.join(full_names)} are nearly full, so their "
                "range takes no new descriptors; delete some, or have the operators add space"
            )

    def list_low_space_voters(self) -> list[Member]:
        now, expiries = self._context.runtime.get_time(), self._report_expiries
        return [voter for voter in self._get_voters() if expiries.get(voter.id, now) > now]

    def _get_voters(self) -> list[Member]:
        return [member for member in self._log.configuration.members if member.is_voter]

    async def _check_space(self) -> None:
        has_grown = self._bytes_until_check < 0
        space = await self._context.disk.measure_space()
        self.stored_bytes, self.margin_bytes = space.used_bytes, space.margin_bytes
        self._log.record_space(space)
        self._bytes_until_check = space.margin_bytes // _CHECKS_PER_MARGIN
        size = self._machine.estimate_size()
        reserve_bytes, spare_disk_bytes = (
            space.count_reserve_bytes(size),
            space.count_spare_bytes(size),
        )
        self._machine.state.table.limit_indexes(spare_disk_bytes - space.old_log_bytes)
        if spare_disk_bytes >= 0:
            self.warning.clear()
        else:
            self.warning.set(
                f"the data directory's disk has {format_bytes(space.free_bytes)} free, less than "
                f"its reserve of {format_bytes(reserve_bytes)}; add space, raise --max-disk or "
                f"delete descriptors. {_CONSEQUENCE}"
            )
        # Includes the records' growth until the next check.
        record_cost = self._estimate_record_cost() + 4 * self._bytes_until_check
        if has_grown or self._spare_memory_bytes <= record_cost:  # An idle peer saves this.
            self._check_memory(size)
        if 0 < (spare_bytes := min(spare_disk_bytes, self._spare_memory_bytes)) < record_cost:
            self._report_spare_bytes(int(spare_bytes))
        if self.warning.message or self.memory_warning.message:
            self.is_over_limit |= space.is_over_limit
            self.limit_reached.notify_satisfied()
            self._report_low_space()
        else:
            self.is_over_limit = False

    def _check_memory(self, size: StateSize) -> None:
        """What requests and the log hold counts as free, because the budget takes it back."""
        runtime, reserve_bytes = self._context.runtime, size.reserve_memory_bytes
        runtime.memory_budget.range_reserve_bytes = reserve_bytes
        free_bytes, now = runtime.memory_budget.measure_free_bytes(), runtime.get_time()
        reserve_bytes += MEMORY_MARGIN_BYTES
        self._spare_memory_bytes = free_bytes - reserve_bytes
        is_exhausted = free_bytes <= reserve_bytes and not runtime.measure_available_memory()
        self._shortage_start = min(self._shortage_start, now) if is_exhausted else math.inf
        if free_bytes > reserve_bytes:
            self.memory_warning.clear()
            return
        if is_exhausted:
            capacity_bytes = decode_capacity(self._context.endpoint.local.memory_level)
            self.is_over_limit |= (
                size.memory_bytes > capacity_bytes
                or now >= self._shortage_start + MAX_SHORTAGE_DURATION
            )
        self.memory_warning.set(
            f"{format_bytes(free_bytes)} of memory are free, less than the reserve of "
            f"{format_bytes(reserve_bytes)}; add memory, raise --max-memory or delete "
            f"descriptors. {_CONSEQUENCE}"
        )

    def _report_spare_bytes(self, byte_count: int) -> None:
        identity = self._log.identity
        self.record_spare_bytes(identity.member_id, byte_count)
        for voter in self._get_voters():
            if voter.id != identity.member_id:
                report = identity.group_id, identity.member_id, byte_count
                self._context.endpoint.send(voter.peer, REPORT_SPARE_BYTES, report)

    def _report_low_space(self) -> None:
        identity = self._log.identity
        self.record_report(identity.member_id)
        for voter in self._get_voters():
            if voter.id != identity.member_id:
                report = identity.group_id, identity.member_id
                self._context.endpoint.send(voter.peer, REPORT_LOW_SPACE, report)
