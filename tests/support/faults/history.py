"""The history format: one JSON line for each HTTP request, with its response."""

import socket
import time
from pathlib import Path

import msgspec

FORMAT_VERSION = 4
PART_SEPARATOR = "#part="


class Header(msgspec.Struct):
    metric: str
    # Histories with the same clock_id share one monotonic clock.
    clock_id: str
    wall_clock_offset: float
    format_version: int = FORMAT_VERSION


class Call(msgspec.Struct, tag=True, kw_only=True, omit_defaults=True):
    """One attempt. Times are monotonic, and `status` is None if no response arrived."""

    url: str = ""
    start: float = 0.0
    end: float = 0.0
    status: int | None = None
    error_code: str | None = None
    error_message: str | None = None
    retry_after: str | None = None


class Row(msgspec.Struct, omit_defaults=True):
    """A descriptor. `version` identifies its metadata, and is negative unless a recorder set it.

    `source` identifies a recorded descriptor. Those that share a real source end in "#part=NUMBER".
    """

    source: str
    version: int | None = None
    id: str | None = None
    vector: list[float] | None = None
    distance: float | None = None
    deleted: bool | None = None
    error_code: str | None = None


class Write(Call):
    """A registration, or a deletion if the rows have no version."""

    idempotency_key: str
    rows: list[Row]

    def is_acknowledged(self, row):
        return self.status in (200, 207) and row.error_code is None

    def is_refused(self, row):
        return (row.error_code or self.error_code) not in (None, "outcome_unknown")


class Digest(msgspec.Struct, omit_defaults=True):
    """Replaces the bulk-loaded rows of a response, in the histories of `full_size`."""

    row_count: int
    checksum: int
    is_ordered: bool = True  # Of all rows of the response.
    radius: float | None = None  # The last distance of an answer.
    indexes: list[int] = []  # Only in a partial answer, whose rows cannot be predicted.


class Query(Call):
    vector: list[float]
    k: int
    rows: list[Row] = []
    partial: bool = False
    missing_ranges: list[dict] = []
    digest: Digest | None = None
    options: dict = {}  # Further fields of the request.

    @property
    def is_complete(self):
        return self.status == 200 and not self.partial


class Lookup(Call):
    source: str
    rows: list[Row] = []


class Listing(Call):
    """All pages of one listing."""

    rows: list[Row] = []
    digest: Digest | None = None
    source: str | None = None  # A filter, by a source that only updates write.


class SourceDeletion(Call):
    idempotency_key: str
    kept_id: str
    rows: list[Row]  # All other descriptors that the source ever has.
    results: list[dict] = []


class Cancellation(Call):
    idempotency_key: str
    rows: list[Row]
    is_prevented: bool = False


class Count(Call):
    descriptor_count: int = 0  # Of all publishers.
    rows: list[Row] = []


WRITE_TYPES = (Write, SourceDeletion, Cancellation)


class History(msgspec.Struct):
    header: Header
    calls: list[Call]


def contains_id(key_range, descriptor_id):
    end = key_range["end"]
    return key_range["start"] <= descriptor_id and (end is None or descriptor_id < end)


def create_header(metric):
    # Virtual machines that were cloned from one snapshot share a boot id.
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return Header(metric, f"{socket.gethostname()}/{boot_id}", time.time() - time.monotonic())


def write_record(file, record):
    file.write(msgspec.json.encode(record) + b"\n")


def save_history(history, path):
    with path.open("wb") as file:
        for record in (history.header, *history.calls):
            write_record(file, record)


def read_header(path):
    with path.open("rb") as file:
        header = msgspec.json.decode(file.readline(), type=Header)
    if header.format_version != FORMAT_VERSION:
        raise ValueError(f"format_version is {header.format_version}, not {FORMAT_VERSION}")
    return header


def read_calls(path, call_type=None):
    """Yield the calls of `call_type`, or all of them. `Write` stands for all WRITE_TYPES."""
    decoder = msgspec.json.Decoder(
        Write | Query | Lookup | Listing | SourceDeletion | Cancellation | Count
    )
    call_types = WRITE_TYPES if call_type is Write else [call_type]
    prefix = (
        tuple(f'{{"type":"{call_type.__name__}"'.encode() for call_type in call_types)
        if call_type
        else b""
    )
    with path.open("rb", buffering=1 << 20) as file:
        file.readline()
        for line in file:
            if not line.startswith(b'{"type":"'):
                raise ValueError(f"{path} has a line that the recorder did not write: {line[:40]}")
            if line.startswith(prefix):
                yield decoder.decode(line)


def load_history(path, call_type=None):
    return History(read_header(path), list(read_calls(path, call_type)))
