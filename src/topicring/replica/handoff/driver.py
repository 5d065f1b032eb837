"""The leader's part in a handoff, as its source or as its target.

Only the leader that began a handoff copies and commits it. Any other leader, and the same one
after a failure, aborts it if it is uncommitted and resumes it otherwise.
"""

import contextlib
import functools
import logging
from collections.abc import Iterator

from topicring.curve.interval import Interval
from topicring.model.errors import TopicringError
from topicring.model.ring import RangeRecord
from topicring.protocol import steps
from topicring.protocol.handoff_messages import (
    GET_PHASE,
    KEEP_SPLIT_ROWS,
    PROPOSE_STEP,
    SMALL_STEP_TIMEOUT,
    SPLIT_ROWS_TIMEOUT,
    STEP_TIMEOUT,
    HandoffRefusedError,
    PhaseRequest,
    StepRequest,
)
from topicring.protocol.steps import Handoff, Incoming, Outgoing, Participant, SourcePhase
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.handoff.copier import ROWS_PER_STAGE, Copier
from topicring.replica.handoff.pacing import HandoffPacer
from topicring.replica.replica import Replica
from topicring.replica.state.captured_writes import CapturedWrites
from topicring.runtime.tasks import gather_results

logger = logging.getLogger(__name__)

# Writes may outpace the copy, so the freeze comes after this many passes at the latest.
MAX_CATCH_UP_PASSES = 2
MAX_PACED_PASSES = 10  # Before those, under `--max-bandwidth`. Each halves the rest at least.
# A longer pass leaves changes that would prolong the freeze.
MAX_LAST_PASS_DURATION = 2.0
# The target also polls for an abort, so telling it is worth only a short wait.
CANCEL_TIMEOUT = 1.0


class HandoffDriver:
    """Lives for one leadership term. Its owner cancels its coroutines when the term ends."""

    def __init__(self, context: ReplicaContext, replica: Replica) -> None:
        self._context = context
        self._replica = replica

    def get_outgoing(self, handoff: Handoff) -> Outgoing:
        """Return the progress of `handoff`, whose Begin has just been applied."""
        outgoing = self._replica.state.outgoing
        if outgoing is None or outgoing.handoff.id != handoff.id:
            raise HandoffRefusedError(f"the source refused to begin handoff {handoff.id:x}")
        return outgoing

    @contextlib.contextmanager
    def capture_writes(
        self, interval: Interval, captured: CapturedWrites | None = None
    ) -> Iterator[CapturedWrites]:
        """Collect each write to `interval` as it is applied, after those in `captured`."""
        machine = self._replica.machine
        captured = captured or CapturedWrites(interval, self._context.runtime.memory_budget)
        machine.captured_writes = captured
        try:
            yield captured
        finally:
            machine.captured_writes = None
            captured.clear()

    async def keep_split_rows(self, outgoing: Outgoing) -> bool:
        """Return whether every founder of the target keeps the interval's rows as of Begin."""
        endpoint, handoff = self._context.endpoint, outgoing.handoff
        peers = [member.peer for member in handoff.target.members]
        request = PhaseRequest(handoff.source.group_id, handoff.id, outgoing.begin_index)
        calls = (
            endpoint.call(peer, KEEP_SPLIT_ROWS, request, SPLIT_ROWS_TIMEOUT) for peer in peers
        )
        try:
            return all(await gather_results(*calls))
        except TopicringError as error:
            logger.info("the split stages its rows, because a founder cannot keep them: %s", error)
            return False

    async def transfer_interval(
        self, outgoing: Outgoing, later_writes: CapturedWrites | None = None
    ) -> None:
        """Run a handoff that this leader began, up to but excluding Finish.

        With `later_writes`, the target has every row but those that these writes have changed.
        """
        replica, handoff = self._replica, outgoing.handoff
        target = self.create_caller(handoff.target)
        send_step = functools.partial(self._send_step, target)
        await send_step(steps.Reserve(handoff.id, handoff, outgoing.begin_index))

        copier = Copier(
            self._context.runtime,
            replica.state,
            handoff,
            send_step,
            lambda: replica.is_serving_queries,
        )
        try:
            with self.capture_writes(handoff.interval, later_writes) as captured:
                copier.captured_writes = captured
                if (pacer := HandoffPacer(self._context, handoff)).is_limited:
                    copier.set_pacer(pacer)
                await (copier.copy_interval() if later_writes is None else copier.copy_records())
                is_close = pacer.is_limited and await self._copy_changes(copier, MAX_PACED_PASSES)
                copier.set_pacer(None)  # Writes will wait for the rest.
                if not is_close:
                    await self._copy_changes(copier, MAX_CATCH_UP_PASSES)
                await self._propose_step(steps.Freeze(handoff.id))
                await copier.copy_changes()
        finally:
            await copier.close()

        seal = copier.build_seal()
        await send_step(seal)
        await self._propose_step(steps.Commit(handoff.id))
        await self._activate_target(outgoing, target)
        self._context.counters.handoff_count += 1
        self._context.counters.handoff_row_count += seal.row_count
        logger.info("handed %d rows in %s to %x", seal.row_count, handoff.interval, target.group_id)

    async def _copy_changes(self, copier: Copier, max_pass_count: int) -> bool:
        """Return whether a pass was so short that few changes remain."""
        for _ in range(max_pass_count):
            deadline = self._context.runtime.get_time() + MAX_LAST_PASS_DURATION
            row_count = await copier.copy_changes()
            if row_count <= ROWS_PER_STAGE and self._context.runtime.get_time() < deadline:
                return True
        return False

    async def abort_handoff(self, handoff: Handoff) -> None:
        """Raises `HandoffRefusedError` if a Commit entered the log first."""
        await self._propose_step(steps.Abort(handoff.id))
        logger.info("aborted the handoff of %s to %x", handoff.interval, handoff.target.group_id)

    async def cancel_reservation(self, handoff: Handoff) -> None:
        """Tell the target of an aborted handoff."""
        target = self.create_caller(handoff.target)
        await self._send_step(target, steps.Cancel(handoff.id), CANCEL_TIMEOUT)

    async def resume_handoff(self, outgoing: Outgoing) -> None:
        """Complete a committed handoff."""
        await self._replica.wait_until_acknowledged(STEP_TIMEOUT)  # The target acts on each step.
        await self._activate_target(outgoing, self.create_caller(outgoing.handoff.target))
        await self.finish_handoff(outgoing.handoff)

    async def finish_handoff(self, handoff: Handoff) -> None:
        """Call only after `transfer_interval` has returned."""
        await self._propose_step(steps.Finish(handoff.id))

    async def poll_source(self, incoming: Incoming) -> None:
        """As the target, act on an outcome that the source committed but could not deliver."""
        handoff = incoming.handoff
        phase = None
        if not self._has_later_owner(handoff, handoff.source.generation, handoff.target):
            request = PhaseRequest(handoff.source.group_id, handoff.id, incoming.begin_index)
            source = self.create_caller(handoff.source)
            phase = (await source.call(GET_PHASE, request, STEP_TIMEOUT)).phase
        if self._replica.state.incoming is not incoming:
            return
        if phase is None:
            # The source ends a committed handoff only after Activate, which makes Cancel a no-op.
            await self._propose_step(steps.Cancel(handoff.id))
        elif phase is SourcePhase.COMMITTED and incoming.phase is steps.TargetPhase.SEALED:
            # Before Adopt, a split's target has no record from which the source could learn its
            # current members and addresses.
            await self._propose_step(steps.Adopt(handoff.id))
        elif phase is SourcePhase.RELEASED:
            await self._propose_step(steps.Activate(handoff.id))

    async def _activate_target(self, outgoing: Outgoing, target: GroupCaller) -> None:
        handoff = outgoing.handoff
        if outgoing.phase is SourcePhase.COMMITTED:
            record = await self._send_step(target, steps.Adopt(handoff.id))
            if record is None:
                raise HandoffRefusedError(f"group {target.group_id:x} owns no keys after Adopt")
            await self._propose_step(steps.Release(handoff.id, record))
        # A target that has moved on to another handoff has activated, and may no longer exist.
        if not self._has_later_owner(handoff, handoff.generation, handoff.source):
            await self._send_step(target, steps.Activate(handoff.id))

    def _has_later_owner(self, handoff: Handoff, generation: int, own: Participant) -> bool:
        """Whether another group has owned some of the interval above `generation`."""
        return any(
            record.generation > generation and record.group_id != own.group_id
            for record in self._context.directory.range_map.get_records(handoff.interval)
        )

    async def _propose_step(self, step: steps.SourceStep | steps.TargetStep) -> None:
        if not await self._replica.propose(step, STEP_TIMEOUT):
            raise HandoffRefusedError(f"{type(step).__name__} is out of sequence in this group")

    async def _send_step(
        self,
        target: GroupCaller,
        step: steps.TargetStep,
        timeout: float = STEP_TIMEOUT,
        first_timeout: float = SMALL_STEP_TIMEOUT,
    ) -> RangeRecord | None:
        request = StepRequest(target.group_id, step)
        reply = await target.call(PROPOSE_STEP, request, timeout, first_timeout)
        if reply.record is not None:
            self._context.directory.merge_records([reply.record])
        if not reply.is_accepted:
            raise HandoffRefusedError(f"group {target.group_id:x} refused {type(step).__name__}")
        return reply.record

    def create_caller(self, participant: Participant) -> GroupCaller:
        return GroupCaller(self._context, participant.group_id, participant.members)
