"""The encoding of a peer's capacity as a *level*: the logarithm of its bytes, in steps of 9%.

Every map lists every peer, and a level up to 16 TiB is a small integer that takes no memory. It
also hides the small differences between equal machines.
"""

import math

UNKNOWN_LEVEL = 0
_UNIT_BYTES = 4096
_LEVELS_PER_DOUBLING = 8


def encode_capacity(byte_count: float) -> int:
    """Return the highest level that does not exceed `byte_count`, or the lowest one."""
    return max(1, int(_LEVELS_PER_DOUBLING * math.log2(max(1.0, byte_count / _UNIT_BYTES))))


def decode_capacity(level: int) -> float:
    """Return the bytes of `level`; infinity if it is unknown."""
    if level == UNKNOWN_LEVEL:
        return math.inf
    return _UNIT_BYTES * math.exp2(level / _LEVELS_PER_DOUBLING)
