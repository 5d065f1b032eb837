"""Admits a write's bytes before an entry peer or a relay sends them on, so a refusal costs none.

Two things limit those bytes: the link to the next peer, and the range's leader. While a link has a
backlog, writes wait for it in a `WriteQueue`, which is fair among publishers and refuses by time.
After a leader has refused a write, the next ones of its kind are refused here.
See journal/link-flow-control.md.
"""

from collections.abc import Callable
from typing import NamedTuple

from topicring.model.errors import OverloadedError
from topicring.model.ring import GroupId, PeerInfo
from topicring.protocol.replica_messages import CONGESTION_MESSAGE
from topicring.raft.core.window import SendWindow
from topicring.replica.writes.queue import Ticket, WriteQueue
from topicring.transport.endpoint import Endpoint

# What the link's own queue may hold, where a request's `timeout` ages unnoticed. Each lane may
# always have one write there.
LINK_WINDOW_BYTES = 32 << 10
# After a refusal, a flow pauses for as long as the refused bytes take at this rate, so its refused
# writes take about 5% of a 10 Mbit/s link. The leader's queue holds nearly a timeout of work, which
# outlasts the longest pause.
REFUSED_BYTES_PER_SECOND = 64 << 10
MAX_PAUSE_FRACTION = 0.3
# A write leaves the rest of its timeout to the leader. A small one is refused sooner.
MAX_WAIT_FRACTION = 0.4
MAX_SMALL_WAIT = 2.0


def compute_max_wait(timeout: float, is_bulk: bool) -> float:
    max_wait = MAX_WAIT_FRACTION * timeout
    return max_wait if is_bulk else min(max_wait, MAX_SMALL_WAIT)


class Flow(NamedTuple):
    """The writes that a leader's queue treats alike."""

    group_id: GroupId
    publisher: bytes
    is_bulk: bool


class Turn:
    """The permission to send one write. It must be released, which `mark_sent` does too."""

    def __init__(self, finish: Callable[[bool], None] | None = None) -> None:
        self.wait_duration = 0.0
        self._finish = finish

    def mark_sent(self) -> None:
        self.release(is_sent=True)

    def release(self, is_sent: bool = False) -> None:
        if (finish := self._finish) is not None:
            self._finish = None
            finish(is_sent)


_FREE_TURN = Turn()


class WriteAdmission:
    def __init__(self, endpoint: Endpoint, get_time: Callable[[], float]) -> None:
        self._endpoint = endpoint
        self._get_time = get_time
        self._queues: dict[str, WriteQueue] = {}  # By peer name. Only those that hold a ticket.
        self._resume_times: dict[Flow, float] = {}  # In the order of their last refusals.

    def record_congestion(self, flow: Flow, byte_count: int, timeout: float) -> None:
        """Record that the next peer has refused a write with CONGESTION_MESSAGE."""
        resume_times, now = self._resume_times, self._get_time()
        start_time = max(resume_times.pop(flow, now), now)
        while resume_times and resume_times[oldest := next(iter(resume_times))] <= now:
            del resume_times[oldest]
        resume_time = start_time + byte_count / REFUSED_BYTES_PER_SECOND
        resume_times[flow] = min(resume_time, max(start_time, now + MAX_PAUSE_FRACTION * timeout))

    async def acquire_turn(
        self, peer: PeerInfo, flow: Flow, byte_count: int, max_wait: float, is_repeat: bool = False
    ) -> Turn:
        """Wait until `byte_count` bytes may be sent to `peer`, or raise `OverloadedError`.

        `is_repeat` is for a write that the leader may have appended, and then does not refuse.
        """
        if not is_repeat:
            self._check_congestion(flow)
        if peer.name not in self._queues:
            if not self._endpoint.get_backlogged_links():
                return _FREE_TURN
            window = SendWindow(0.0, LINK_WINDOW_BYTES, LINK_WINDOW_BYTES)
            self._queues[peer.name] = WriteQueue(self._get_time, lambda: False, window=window)
        queue, start_time = self._queues[peer.name], self._get_time()
        deadline = start_time + max_wait

        def finish_ticket(is_sent: bool) -> None:
            queue.finish_ticket(ticket, is_sent)
            if queue.is_idle() and self._queues.get(peer.name) is queue:
                del self._queues[peer.name]

        ticket = Ticket(flow.publisher, flow.is_bulk, byte_count, deadline, deadline + max_wait)
        queue.add_ticket(ticket)  # An idle queue refuses nothing.
        turn = Turn(finish_ticket)
        try:
            if ticket.turn is not None:
                await ticket.turn
                turn.wait_duration = self._get_time() - start_time
                if ticket.release_time is None:
                    raise OverloadedError(f"earlier writes fill the link to {peer.name}")
                if not is_repeat:
                    self._check_congestion(flow)
        except BaseException:
            ticket.turn = None  # Its error would refer to this frame, and so form a cycle.
            turn.release()
            raise
        return turn

    def _check_congestion(self, flow: Flow) -> None:
        resume_time = self._resume_times.get(flow)
        if resume_time is not None and self._get_time() < resume_time:
            raise OverloadedError(CONGESTION_MESSAGE)
