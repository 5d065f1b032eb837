"""What a file is, by its first bytes, so that an error can name the cause."""

import codecs
import re
from pathlib import Path

from topicring.files.formats import ReadOptions
from topicring.runtime.files import is_regular_file

HEAD_BYTES = 512
GZIP_SIGNATURE = b"\x1f\x8b"

_SAVE = "save it as CSV, JSON Lines or Parquet"
_DECOMPRESS = "decompress it; only text in gzip is read directly"
_PARQUET_PATTERN = re.compile(rb"PAR1[\x00-\x1f]")
_UNSUPPORTED_FORMATS = (
    (rb"PK\x03\x04", f"a ZIP archive, such as an .xlsx, .ods or .npz file; {_SAVE}"),
    (rb"\xd0\xcf\x11\xe0", f"an .xls workbook; {_SAVE}"),
    (rb"\x93NUMPY", f"a NumPy .npy array, which has no sources; add them and {_SAVE}"),
    (rb"\x89HDF", f"HDF5; {_SAVE}"),
    (rb"ARROW1\0", f"Arrow IPC (Feather); {_SAVE}"),
    (rb"SQLite format 3\0", f"an SQLite database; {_SAVE}"),
    (rb"\x28\xb5\x2f\xfd", f"compressed with Zstandard; {_DECOMPRESS}"),
    (rb"BZh[1-9]1AY&SY", f"compressed with bzip2; {_DECOMPRESS}"),
    (rb"\xfd7zXZ\0", f"compressed with xz; {_DECOMPRESS}"),
    (rb"(?s).{257}ustar(?:  )?\0", "a tar archive; extract it"),
    (rb"(?i)\s*<(?:!doctype html|html|\?xml)", "HTML or XML, perhaps a server's error page"),
    (rb"\s*\[\s*[{\[\]]", "a JSON array; convert it to JSON Lines with `jq -c '.[]'`"),
)
_WIDE_ENCODINGS = (
    (rb"\xff\xfe\0\0|\0\0\xfe\xff", "utf-32"),
    (rb"\xff\xfe|\xfe\xff", "utf-16"),
    (rb"(?:[^\0]\0){4}", "utf-16-le"),
    (rb"(?:\0[^\0]){4}", "utf-16-be"),
)


def describe_mismatch(head: bytes, options: ReadOptions) -> str | None:
    """Return why a file that starts with `head` cannot be read with `options`, if that is known."""
    if reason := _describe_unsupported_format(head):
        return reason
    if options.file_format == "parquet":
        is_gzip = head.startswith(GZIP_SIGNATURE)
        return f"the file is compressed with gzip; {_DECOMPRESS}" if is_gzip else None
    if _PARQUET_PATTERN.match(head):
        return (
            f"the file is Parquet; {options.format_remedy('name it .parquet', '--format parquet')}"
        )
    if not codecs.lookup(options.encoding).name.startswith(("utf-16", "utf-32")):
        for pattern, encoding in _WIDE_ENCODINGS:
            if re.match(pattern, head):
                remedy = options.format_remedy("save it as UTF-8", f"--encoding {encoding}")
                return f"the text is {encoding.upper()}; {remedy}"
    return None


def describe_unsupported_file(path: Path) -> str | None:
    """Return why no reader can read `path`, if that is known."""
    if not is_regular_file(path):
        return None
    with path.open("rb") as stream:
        return _describe_unsupported_format(stream.read(HEAD_BYTES))


def _describe_unsupported_format(head: bytes) -> str | None:
    head = head.removeprefix(codecs.BOM_UTF8)
    for pattern, description in _UNSUPPORTED_FORMATS:
        if re.match(pattern, head):
            return f"the file is {description}"
    return None
