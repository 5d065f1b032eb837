"""Makes leaders hold and merge all writes, as they do only with many writers or a busy host."""

import contextlib
from unittest import mock

from topicring.replica.writes import appender, batching, pacing

HOLD_PERIOD = 0.4  # That of a group of 8 on a saturated host.


@contextlib.contextmanager
def hold_all_writes():
    with (
        mock.patch.object(batching.WriteBatcher, "_should_begin_hold", lambda *_: True),
        mock.patch.object(pacing, "SMALL_BATCHING_PERIOD", HOLD_PERIOD),
        mock.patch.object(appender, "MIN_MERGED_COUNT", 1),
    ):
        yield
