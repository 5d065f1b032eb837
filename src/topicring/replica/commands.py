"""The commands in a group's log: writes, handoff steps and takeovers."""

from dataclasses import dataclass, field

import msgspec

from topicring.curve.interval import KEY_BYTES, Interval, increment_key
from topicring.model.batch import DescriptorBatch
from topicring.model.keys import Keys, decode_keys
from topicring.model.ring import GroupId
from topicring.replica.handoff.steps import SourceStep, TargetStep
from topicring.replica.messages import Deletion, Registration


class Takeover(msgspec.Struct, array_like=True, tag=30):
    """Part of a recovery: sets the group's interval, and ends its handoff with a dead group."""

    previous_generation: int
    generation: int
    interval: Interval
    dead_ids: tuple[GroupId, ...]
    request_floor: bytes


Command = Registration | Deletion | SourceStep | TargetStep | Takeover

_decoder: msgspec.msgpack.Decoder[Command] = msgspec.msgpack.Decoder(Command)


@dataclass(slots=True)
class Write:
    """A registration or a deletion, decoded once for readers and for the state machine."""

    # The request id and the kind of write, so that one id used for both kinds is two requests.
    request_key: bytes
    keys: Keys  # Ascending.
    rows: DescriptorBatch | None  # None in a deletion.
    publisher: str | None = None  # Of a deletion.
    first_key: bytes = field(init=False)
    last_key: bytes = field(init=False)

    def __post_init__(self) -> None:
        keys = self.keys.tobytes()
        self.first_key, self.last_key = keys[:KEY_BYTES], keys[-KEY_BYTES:]

    def is_within(self, interval: Interval | None) -> bool:
        return (
            interval is not None
            and interval.start <= self.first_key
            and self.last_key < interval.end
        )

    def get_span(self) -> Interval:
        return Interval(self.first_key, increment_key(self.last_key))


DecodedCommand = Write | SourceStep | TargetStep | Takeover


def decode_write(write: Registration | Deletion, dimensions: int) -> Write:
    if isinstance(write, Deletion):
        return Write(write.request_id + b"d", decode_keys(write.keys), None, write.publisher)
    rows = DescriptorBatch.decode(write.rows, dimensions)
    return Write(write.request_id + b"r", rows.keys, rows)


def decode_command(data: bytes, dimensions: int) -> DecodedCommand:
    command = _decoder.decode(data)
    if isinstance(command, Registration | Deletion):
        return decode_write(command, dimensions)
    return command


def encode_command(command: Command) -> bytes:
    return msgspec.msgpack.encode(command)
