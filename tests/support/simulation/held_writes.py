"""Makes leaders hold and merge all writes, as they do only with many writers or a busy host."""

import contextlib
from unittest import mock

from topicring.replica.writes import appender, batching, pacing


@contextlib.contextmanager
def hold_all_writes():
    with (
        mock.patch.object(batching.WriteBatcher, "_should_begin_hold", lambda *_: True),
        mock.patch.object(pacing, "SMALL_BATCHING_PERIOD", pacing.MAX_SMALL_BATCHING_PERIOD),
        mock.patch.object(appender, "MIN_MERGED_COUNT", 1),
    ):
        yield
