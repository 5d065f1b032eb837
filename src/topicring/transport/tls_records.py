"""TLS records over memory BIOs, for the connections of both peers and HTTPS clients."""

import ssl

# The largest TLS record. A memory BIO never shrinks, so data passes through in slices of this size.
RECORD_BYTES = 16384

Buffer = bytes | bytearray | memoryview


def split_into_records(data: Buffer) -> list[Buffer]:
    if 0 < len(data) <= RECORD_BYTES:
        return [data]
    view = memoryview(data)
    return [view[start : start + RECORD_BYTES] for start in range(0, len(data), RECORD_BYTES)]


def encrypt_records(tls: ssl.SSLObject, outgoing: ssl.MemoryBIO, data: Buffer) -> list[bytes]:
    """Return the encrypted records of `data`. `outgoing` is the output BIO of `tls`."""
    records = []
    for plaintext in split_into_records(data):
        tls.write(plaintext)
        records.append(outgoing.read())
    return records
