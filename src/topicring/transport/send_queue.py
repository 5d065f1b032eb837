"""The frames that wait while a link's connection has a backlog.

The connection holds only what it sends in about 50 ms, so a frame that bypasses this queue waits
for no longer than that, and a frame in the queue can still be dropped.
"""

from collections import OrderedDict

import msgspec

from topicring.transport.calls import PendingCall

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

    def __init__(self) -> None:
        self.byte_count = 0
        self.credit_bytes = 0  # May be sent despite the backlog, since as many have overtaken.
        self._small_frames: OrderedDict[int, QueuedFrame] = OrderedDict()
        self._large_frames: OrderedDict[int, QueuedFrame] = OrderedDict()
        self._small_lead_bytes = 0  # Small minus large bytes, sent while both kinds have waited.
        self._expired_ids: OrderedDict[int, None] = OrderedDict()  # Their handlers may still run.

    def add_frame(self, frame: QueuedFrame) -> None:
        if frame.key not in self._expired_ids:
            self.remove_frame(frame.key)
            self._get_lane(len(frame.body))[frame.key] = frame
            self.byte_count += len(frame.body)

    def remove_frame(self, key: int) -> QueuedFrame | None:
        frame = self._small_frames.pop(key, None) or self._large_frames.pop(key, None)
        if frame is not None:
            self.byte_count -= len(frame.body)
        return frame

    def expire_reply(self, call_id: int) -> QueuedFrame | None:
        """Drop the reply to `call_id`, now or when it is added. Return it if it was queued."""
        if (frame := self.remove_frame(call_id)) is None:
            self._expired_ids[call_id] = None
            if len(self._expired_ids) > MAX_EXPIRED_ID_COUNT:
                self._expired_ids.popitem(last=False)
        return frame

    def get_next_frame(self) -> QueuedFrame | None:
        small_frames, large_frames = self._small_frames, self._large_frames
        is_small = small_frames and (not large_frames or self._small_lead_bytes <= 0)
        return next(iter((small_frames if is_small else large_frames).values()), None)

    def record_sent_bytes(self, frame: QueuedFrame, byte_count: int) -> None:
        """Call before `frame` is removed."""
        if self._small_frames and self._large_frames:
            is_small = len(frame.body) <= MAX_SMALL_BYTES
            self._small_lead_bytes += byte_count if is_small else -byte_count
        else:
            self._small_lead_bytes = 0

    def get_delay(self, byte_count: int, now: float) -> float:
        """Return the age of the oldest frame behind which a body of `byte_count` would wait."""
        oldest = next(iter(self._get_lane(byte_count).values()), None)
        return 0.0 if oldest is None else now - oldest.queued_at

    def list_small_frames(self) -> list[QueuedFrame]:
        return list(self._small_frames.values())

    def _get_lane(self, byte_count: int) -> OrderedDict[int, QueuedFrame]:
        return self._small_frames if byte_count <= MAX_SMALL_BYTES else self._large_frames
