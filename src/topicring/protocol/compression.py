"""Large log commands are compressed once, by the leader, for every member's link and disk.

From protocol version 6 on. In MessagePack, a zstd frame starts with an integer, as no command does.
"""

import threading

import zstandard

# A smaller command would save neither a page nor a TLS record.
MIN_COMPRESSED_BYTES = 4096
_LEVEL = 1


class _Contexts(threading.local):
    def __init__(self) -> None:
        # Creating one takes three times as long as decompressing a sealed command of 13 rows.
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress_command(command: bytes) -> bytes:
    return zstandard.compress(command, _LEVEL)


def decompress_command(command: bytes) -> bytes:
    is_compressed = command.startswith(zstandard.FRAME_HEADER)
    return _contexts.decompressor.decompress(command) if is_compressed else command


def get_decompressed_size(command: bytes) -> int:
    is_compressed = command.startswith(zstandard.FRAME_HEADER)
    return zstandard.frame_content_size(command) if is_compressed else len(command)
