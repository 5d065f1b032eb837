"""A generator whose ids a process does not draw again after it resumes from a memory snapshot."""

import hashlib
import os
import random
import time

_MAX_CHOICE_BITS = 32  # A wider draw is an id, and not a choice among items.


class UnrepeatableRandom(random.Random):
    def getrandbits(self, k: int, /) -> int:
        """Take an id from no stored state: a snapshot restores that of this generator.

        It restores the kernel's too, unless the hypervisor announces the resume. But no process
        reaches the same call in the same nanosecond twice.
        """
        if k <= _MAX_CHOICE_BITS:
            return super().getrandbits(k)
        entropy = b"%b %d %d" % (os.urandom(16), time.time_ns(), time.monotonic_ns())
        return int.from_bytes(hashlib.shake_128(entropy).digest((k + 7) // 8)) >> (-k % 8)
