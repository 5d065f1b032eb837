"""Request bodies: typed decoding with errors that name the field and value, and batch slicing."""

import json
import re
import reprlib
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

import msgspec

from topicring.model.api import MAX_BATCH_SIZE, MAX_ITEM_BYTES
from topicring.model.errors import ErrorReason, InvalidRequestError, TooLargeError
from topicring.model.json_structure import find_separators, may_repeat_keys
from topicring.model.json_text import check_unique_keys, parse_number
from topicring.server.http.bodies import Body

T = TypeVar("T")

# A slice, the work between two yields to the event loop, ends at either bound: 1 to 2 ms.
SLICE_ITEM_COUNT = 256
WINDOW_BYTES = 64 << 10
# Strings, lists and objects that are searched for the cause of an error.
_MAX_SEARCHED_VALUES = 32_768

_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_BLANK_PATTERN = re.compile(rb"[ \t\r\n]++")
_MIN_SCANNED_BYTES = 1024  # With cold caches, a kernel's call costs more than a shorter check.


def decode_body(decoder: msgspec.json.Decoder[T], body: Body, first_index: int = 0) -> T:
    """`first_index` is that of the first item, if `body` is a slice of a batch."""
    try:
        request = decoder.decode(body)
        if len(body) < _MIN_SCANNED_BYTES or may_repeat_keys(bytes(body)):
            check_unique_keys(str(body, "utf-8"))
    except _DECODE_ERRORS as error:
        message = _describe_failure(error, body, first_index)  # Starts with the field's path.
        reason = ErrorReason.INVALID_ITEM if message.startswith("descriptors[") else None
        raise InvalidRequestError(message, reason=reason) from None
    return request


class BatchDecoder(Generic[T]):
    """Decodes a body whose only field is an array, as a series of small bodies of the same type.

    Decoding it at once would block the event loop (in a thread too: msgspec holds the GIL), and
    would build millions of objects from a body of tiny items before their count is checked.
    """

    def __init__(
        self, request_type: type[T], field: str, float_hook: Callable[[str], float] = parse_number
    ) -> None:
        self._decoder = msgspec.json.Decoder(request_type, float_hook=float_hook)
        self._field = field
        self._prefix = b'{"%b":[' % field.encode()

    def decode_slices(self, body: Body) -> Iterator[tuple[int, T]]:
        """Yield each slice with the index of its first item."""
        if re.match(rb"\s{0,99}\[", body):
            raise InvalidRequestError(f'body must be {{"{self._field}": [...]}}, got an array')
        start = first_index = 0
        blank_offsets: list[int] = []

        def list_spans(stop: int) -> list[range]:
            """Return `start` to `stop`, with only the first byte of each blank window."""
            offsets = [offset for offset in blank_offsets if start <= offset < stop]
            starts = [start, *(offset + WINDOW_BYTES for offset in offsets)]
            return list(map(range, starts, [*(offset + 1 for offset in offsets), stop]))

        def read_text(first_item_end: int, stop: int) -> bytes:
            self._check_item_size(sum(map(len, list_spans(first_item_end))), first_index)
            return b"".join(body[span.start : span.stop] for span in list_spans(stop))

        for separators in _find_separators(body, blank_offsets):
            if first_index + len(separators) >= MAX_BATCH_SIZE:
                raise TooLargeError(
                    f"{self._field} must have at most {MAX_BATCH_SIZE} items, "
                    f"got {first_index + len(separators) + 1} or more"
                )
            for offset in range(0, len(separators), SLICE_ITEM_COUNT):
                item_ends = separators[offset : offset + SLICE_ITEM_COUNT]
                text = read_text(item_ends[0], item_ends[-1]) + b"]}"
                yield first_index, self._decode_slice(text, first_index, len(item_ends))
                start, first_index = item_ends[-1] + 1, first_index + len(item_ends)
        text = read_text(len(body), len(body))
        yield first_index, self._decode_slice(text, first_index, min(first_index, 1))

    def _check_item_size(self, byte_count: int, index: int) -> None:
        if byte_count > MAX_ITEM_BYTES:
            raise TooLargeError(
                f"{self._field}[{index}] must be at most {MAX_ITEM_BYTES} bytes",
                reason=ErrorReason.INVALID_ITEM,
            )

    def _decode_slice(self, text: bytes | bytearray, first_index: int, min_item_count: int) -> T:
        if first_index:
            text = self._prefix + text
        request = decode_body(self._decoder, text, first_index)
        if len(getattr(request, self._field)) < min_item_count:
            raise InvalidRequestError(f"{self._field} has a stray comma at item {first_index}")
        return request


def _find_separators(body: Body, blank_offsets: list[int]) -> Iterator[list[int]]:
    """Yield, for each window, the offsets of commas between items.

    Stops early after a gap that no valid item fills. The offsets need to be right only for valid
    JSON, because every slice is then parsed in full. Appends to `blank_offsets` the windows that
    hold only whitespace outside strings.
    """
    offset = last_separator = depth = 0
    is_in_string = False
    while offset < len(body) and offset - last_separator <= MAX_ITEM_BYTES + 1:
        window = body[offset : offset + WINDOW_BYTES]
        if not is_in_string and _BLANK_PATTERN.fullmatch(window):
            blank_offsets.append(offset)
            offset, last_separator = offset + len(window), last_separator + len(window)
            continue
        positions, length, depth, is_in_string = find_separators(bytes(window), depth, is_in_string)
        separators = (offset + positions).tolist()
        last_separator = separators[-1] if separators else last_separator
        yield separators
        offset += length


class _NonFiniteLiteral(str):
    """NaN or Infinity, which are not JSON, but which many encoders write."""


def _describe_failure(error: Exception, text: Body, first_index: int) -> str:
    """Parse `text` again, leniently, for the value that msgspec's message leaves out."""
    reason, _, location = str(error).partition(" - at `$")
    error_path = location.removesuffix("`")
    try:
        document = json.loads(bytes(text), parse_constant=_NonFiniteLiteral)
        if isinstance(error, msgspec.ValidationError):
            for name, index in re.findall(r"\.(\w+)|\[(\d+)\]", error_path.partition("[...]")[0]):
                document = document[name or int(index)]
            field = _format_path(error_path, first_index)
            return f"{field} is invalid ({reason[:200]}): {reprlib.repr(document)}"
        if invalid_value := _find_invalid_value(document):
            path, problem = invalid_value
            return f"{_format_path(path, first_index)} {problem}"
    except (ValueError, LookupError, TypeError, RecursionError):
        pass
    position = f" from item {first_index} on" if first_index else ""
    return f"body is not valid JSON{position}: {str(error)[:200]}"


def _find_invalid_value(document: Any) -> tuple[str, str] | None:
    """Return the path and the problem of the first value that `json` accepts and msgspec refuses.

    A value's cost must not depend on its depth, as with recursive generators or a path for each.
    """
    stack: list[tuple[Any, int, str]] = [(document, 0, "")]  # With the depth and the last step.
    steps: list[str] = []
    for _ in range(_MAX_SEARCHED_VALUES):
        if not stack:
            break
        value, depth, step = stack.pop()
        steps[depth:] = [step]
        if isinstance(value, _NonFiniteLiteral):
            return "".join(steps), f"must be finite, got {value}"
        if isinstance(value, str) and re.search(r"[\ud800-\udfff]", value):
            problem = f"must not contain an unpaired surrogate, got {reprlib.repr(value)}"
            return "".join(steps), problem
        children: list[tuple[str, Any]] = []
        if isinstance(value, dict):
            children = [(f".{name[:40]}", child) for name, child in value.items()]
        elif isinstance(value, list):
            children = [(f"[{i}]", child) for i, child in enumerate(value[:SLICE_ITEM_COUNT])]
        for step, child in reversed(children):
            if not isinstance(child, (int, float)):
                stack.append((child, depth + 1, step))
    return None


def _format_path(path: str, first_index: int) -> str:
    """Return a path in a slice as the path in the whole body."""
    shifted = re.sub(r"(?<=\[)\d+", lambda match: str(int(match[0]) + first_index), path, count=1)
    return shifted.removeprefix(".")[:200] or "body"
