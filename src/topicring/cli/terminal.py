"""Output for a terminal. Text from the exchange is escaped, since any publisher can write it.

Tables are laid out here because importing `rich` would slow the start of `topicring query`.
"""

import json
import sys
import unicodedata
from collections.abc import Collection, Sequence

import click
import msgspec

_STANDARD_STREAM_NAMES = "input", "output", "error"


def check_standard_stream(descriptor: int) -> None:
    """Refuse a stream that was closed at the start, whose descriptor is now the null device."""
    streams = sys.stdin, sys.stdout, sys.stderr
    if descriptor < len(streams) and streams[descriptor] is None:
        raise click.UsageError(f"standard {_STANDARD_STREAM_NAMES[descriptor]} is closed")


def print_json(value: object) -> None:
    # `json` escapes all non-ASCII characters, and with them the C1 control characters.
    click.echo(json.dumps(msgspec.to_builtins(value)))


def print_line(text: str = "", *, is_error: bool = False) -> None:
    click.echo(escape_text(text), err=is_error)


def print_table(
    headers: Sequence[str], rows: Sequence[Sequence[str]], right_aligned: Collection[str] = ()
) -> None:
    lines = [headers, *([escape_text(cell) for cell in row] for row in rows)]
    widths = [max(map(_measure_width, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        cells = []
        for header, width, cell in zip(headers, widths, line, strict=True):
            padding = " " * (width - _measure_width(cell))
            cells.append(padding + cell if header in right_aligned else cell + padding)
        click.secho("  ".join(cells).rstrip(), bold=line is headers)


def escape_text(text: str) -> str:
    """Replace control and format characters, such as ESC or a bidirectional override."""
    if text.isprintable():
        return text
    return "".join(
        character
        if character.isprintable() or unicodedata.category(character) == "Zs"
        else character.encode("unicode_escape").decode()
        for character in text
    )


def format_range(start: str, end: str | None) -> str:
    return f"[{_shorten_boundary(start)}, {'end' if end is None else _shorten_boundary(end)})"


def _shorten_boundary(boundary: str) -> str:
    return boundary.rstrip("0") or "0"


def _measure_width(text: str) -> int:
    """Return the number of terminal cells that `text` occupies."""
    if text.isascii():
        return len(text)
    return sum(
        2 if unicodedata.east_asian_width(character) in ("W", "F") else 1
        for character in text
        if not unicodedata.combining(character)
    )
