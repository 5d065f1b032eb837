"""Half-open intervals of the key space. Keys and boundaries compare as byte strings."""

import msgspec

CURVE_BYTES = 32
DIGEST_BYTES = 16
KEY_BYTES = CURVE_BYTES + DIGEST_BYTES
# The curve index of a wider vector covers only its leading axes.
MAX_SHORT_DIMENSIONS = 32

KEY_SPACE_START = bytes(KEY_BYTES)
# One byte longer than a key, so that it sorts above every key.
KEY_SPACE_END = b"\xff" * (KEY_BYTES + 1)


class Interval(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """The keys with `start <= key < end`. Never empty: `None` stands for no keys."""

    start: bytes
    end: bytes

    def __post_init__(self) -> None:
        is_end_valid = len(self.end) == KEY_BYTES or self.end == KEY_SPACE_END
        if len(self.start) != KEY_BYTES or not is_end_valid or self.start >= self.end:
            raise ValueError(f"invalid interval: start={self.start.hex()}, end={self.end.hex()}")

    def __contains__(self, key: bytes) -> bool:
        return self.start <= key < self.end

    def __repr__(self) -> str:
        end = "end" if self.end == KEY_SPACE_END else self.end.hex().rstrip("0")
        return f"[{self.start.hex().rstrip('0') or '0'}, {end})"

    def covers(self, other: "Interval") -> bool:
        return self.start <= other.start and other.end <= self.end

    def overlaps(self, other: "Interval") -> bool:
        return self.start < other.end and other.start < self.end

    def intersect(self, other: "Interval") -> "Interval | None":
        start, end = max(self.start, other.start), min(self.end, other.end)
        return Interval(start, end) if start < end else None

    def join(self, other: "Interval") -> "Interval":
        """Return the smallest interval that covers this one and `other`."""
        return Interval(min(self.start, other.start), max(self.end, other.end))

    def subtract(self, other: "Interval") -> list["Interval"]:
        """Return the zero, one or two parts of this interval outside `other`, in key order."""
        parts = []
        if self.start < other.start:
            parts.append(Interval(self.start, min(self.end, other.start)))
        if other.end < self.end:
            parts.append(Interval(max(self.start, other.end), self.end))
        return parts


KEY_SPACE = Interval(KEY_SPACE_START, KEY_SPACE_END)


def parse_interval(text: str) -> Interval:
    """Invert `str(interval)`. Raises `ValueError`."""
    start, end = (
        KEY_SPACE_END if part == "end" else bytes.fromhex(part.ljust(2 * KEY_BYTES, "0"))
        for part in text.removeprefix("[").removesuffix(")").split(", ")
    )
    return Interval(start, end)


def decode_boundary(boundary: bytes) -> int:
    """Return the number of keys below `boundary`."""
    return 1 << (8 * KEY_BYTES) if boundary == KEY_SPACE_END else int.from_bytes(boundary)


def find_shortest_boundary(low: bytes, high: bytes) -> bytes:
    """Return the key with the most trailing zero bits such that `low < key <= high`.

    A short prefix keeps the ranges on both sides a union of few boxes.
    """
    if low >= high:
        raise ValueError(f"low={low.hex()} must be below high={high.hex()}")
    high_value = int.from_bytes(high)
    zero_bit_count = (int.from_bytes(low) ^ high_value).bit_length() - 1
    return (high_value >> zero_bit_count << zero_bit_count).to_bytes(KEY_BYTES)


def increment_key(key: bytes) -> bytes:
    """Return the lowest boundary above `key`."""
    if key == KEY_SPACE_END[:KEY_BYTES]:
        return KEY_SPACE_END
    return (int.from_bytes(key) + 1).to_bytes(KEY_BYTES)
