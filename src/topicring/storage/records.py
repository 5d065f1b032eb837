"""The envelope of every stored record: a checksum, a format version and the payload.

The envelope is the same in every format version, so damage can be told from a newer format.
"""

import struct

import xxhash

from topicring.storage.errors import CorruptDataError, UnsupportedFormatError

FORMAT_VERSION = 5
# The default: 0.6.0 reads the transfers and the watermark of this release.
RECORD_VERSION = 2
# Level 1 adds entropy coding, which doubles the time and saves under a tenth of keys and vectors.
COMPRESSION_LEVEL = -1

_ENVELOPE = struct.Struct("<QH")
ENVELOPE_BYTES = _ENVELOPE.size


def encode_record(label: str, payload: bytes, version: int | None = None) -> bytes:
    """`label` names the record's position. It is checksummed, so a misplaced record is invalid."""
    version = version or RECORD_VERSION
    return _ENVELOPE.pack(_compute_checksum(label, version, payload), version) + payload


def decode_record(label: str, record: object) -> memoryview:
    if not isinstance(record, bytes) or len(record) < _ENVELOPE.size:
        raise CorruptDataError(f"the record '{label}' is incomplete")
    checksum, version = _ENVELOPE.unpack_from(record)
    payload = memoryview(record)[_ENVELOPE.size :]
    if checksum != _compute_checksum(label, version, payload):
        raise CorruptDataError(f"the record '{label}' fails its checksum")
    if version > FORMAT_VERSION:
        raise UnsupportedFormatError(
            f"the stored data has format version {version}, but this release reads versions "
            f"up to {FORMAT_VERSION}: upgrade topicring"
        )
    return payload


def _compute_checksum(label: str, version: int, payload: bytes | memoryview) -> int:
    seed = xxhash.xxh3_64_intdigest(label.encode(), seed=version)
    return xxhash.xxh3_64_intdigest(payload, seed=seed)
