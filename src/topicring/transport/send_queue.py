"""The frames that wait while a link's connection has a backlog.

The connection holds only what it sends in about 50 ms, so a frame that bypasses this queue waits
for no longer than that, and a frame in the queue can still be dropped.
"""

from collections import OrderedDict
from collections.abc import Callable

import msgspec

from topicring.transport.calls import PendingCall
from topicring.transport.fragments import build_fragment_header
from topicring.transport.frames import FRAGMENT, HEADER_BYTES, LAST_FRAGMENT
from topicring.transport.network import Connection

# A larger body is queued apart from the small ones, and may be sent in fragments.
MAX_SMALL_BYTES = 16 << 10
MAX_EXPIRED_ID_COUNT = 4096


class QueuedFrame(msgspec.Struct):
    key: int  # The call id of a reply. Negative for a request or message, which has no id yet.
    kind: int
    method_number: int
    body: bytes
    call: PendingCall | None
    queued_at: float
    sent_bytes: int = 0  # Of `body`, in fragments.


class SendQueue:
    """Small and large frames each keep their order, and get equal shares of the bytes."""

    def __init__(
        self,
        connection: Connection,
        may_split: bool,
        issue_header: Callable[[QueuedFrame], bytes],
        fail_call: Callable[[int, str], None],
        on_end: Callable[[], None],
    ) -> None:
        """`fail_call` takes a key and a reason, and must call `drop_frame`.

        `on_end` is called once the queue is empty or closed. It takes no frame after that.
        """
        self.byte_count = 0
        self._connection = connection
        self._may_split = may_split
        self._issue_header = issue_header
        self._fail_call = fail_call
        self._on_end = on_end
        self._has_ended = False
        self._credit_bytes = 0  # May be sent despite the backlog, since as many have overtaken.
        self._small_frames: OrderedDict[int, QueuedFrame] = OrderedDict()
        self._large_frames: OrderedDict[int, QueuedFrame] = OrderedDict()
        self._small_lead_bytes = 0  # Small minus large bytes, sent while both kinds have waited.
        self._expired_ids: OrderedDict[int, None] = OrderedDict()  # Their handlers may still run.

    def add_frame(self, frame: QueuedFrame) -> None:
        if frame.key not in self._expired_ids:
            self.drop_frame(frame.key)
            self._get_lane(len(frame.body))[frame.key] = frame
            self.byte_count += len(frame.body)

    def drop_frame(self, key: int) -> bool:
        """Return whether it was queued."""
        frame = self._remove_frame(key)
        if frame is not None and frame.sent_bytes:  # The receiver frees what it has of it.
            self._connection.send_frame(build_fragment_header(FRAGMENT, 0, 0))
        return frame is not None

    def expire_reply(self, call_id: int) -> None:
        """Drop the reply to `call_id`, now or when it is added."""
        if not self.drop_frame(call_id):
            self._expired_ids[call_id] = None
            if len(self._expired_ids) > MAX_EXPIRED_ID_COUNT:
                self._expired_ids.popitem(last=False)

    def record_overtaking(self, byte_count: int) -> None:
        """Appends can fill a link for ever, and must not starve the replies to their writes."""
        self._credit_bytes += byte_count
        self.send_frames()

    def get_delay(self, byte_count: int, now: float) -> float:
        """Return the age of the oldest frame behind which a body of `byte_count` would wait."""
        oldest = next(iter(self._get_lane(byte_count).values()), None)
        return 0.0 if oldest is None else now - oldest.queued_at

    def send_frames(self) -> None:
        """Send what the connection takes now, and the rest as it drains."""
        connection = self._connection
        while frame := self._get_next_frame():
            if frame.call is not None and frame.call.is_abandoned():
                self._fail_call(frame.key, "the caller has stopped waiting")
                continue
            part = memoryview(frame.body)[frame.sent_bytes :]
            if self._may_split and len(part) > MAX_SMALL_BYTES:
                part = part[: connection.max_unsent_bytes]
            if not connection.has_backlog:
                self._credit_bytes = 0
            elif len(part) <= self._credit_bytes:
                self._credit_bytes -= len(part)
            else:
                connection.on_drain = self.send_frames
                return
            self._send_part(frame, part)
        self.close()

    def close(self) -> None:
        """Leave the small replies and messages to the connection, which sends what it has."""
        for frame in self._small_frames.values():
            if frame.call is None:
                self._connection.send_frame(self._issue_header(frame) + frame.body)
        self._small_frames.clear()
        self._large_frames.clear()
        if not self._has_ended:  # A late `on_drain` must not end the link's next queue.
            self._has_ended = True
            self._on_end()

    def _get_next_frame(self) -> QueuedFrame | None:
        small_frames, large_frames = self._small_frames, self._large_frames
        is_small = small_frames and (not large_frames or self._small_lead_bytes <= 0)
        return next(iter((small_frames if is_small else large_frames).values()), None)

    def _send_part(self, frame: QueuedFrame, part: memoryview) -> None:
        if self._small_frames and self._large_frames:
            sign = 1 if len(frame.body) <= MAX_SMALL_BYTES else -1
            self._small_lead_bytes += sign * (HEADER_BYTES + len(part))
        else:
            self._small_lead_bytes = 0
        offset = frame.sent_bytes
        if offset + len(part) < len(frame.body):
            frame.sent_bytes += len(part)
            self._connection.send_frame(build_fragment_header(FRAGMENT, frame.key, offset) + part)
            return
        self._remove_frame(frame.key)
        prefix = build_fragment_header(LAST_FRAGMENT, frame.key, offset) if offset else b""
        self._connection.send_frame(prefix + self._issue_header(frame) + part)
        if frame.call is not None and frame.call.on_sent is not None:
            frame.call.on_sent()

    def _remove_frame(self, key: int) -> QueuedFrame | None:
        frame = self._small_frames.pop(key, None) or self._large_frames.pop(key, None)
        if frame is not None:
            self.byte_count -= len(frame.body)
        return frame

    def _get_lane(self, byte_count: int) -> OrderedDict[int, QueuedFrame]:
        return self._small_frames if byte_count <= MAX_SMALL_BYTES else self._large_frames
