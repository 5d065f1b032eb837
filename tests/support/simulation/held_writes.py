"""Makes leaders hold and merge all writes, as they do only with small shares in a large ring."""

import contextlib
from unittest import mock

from topicring.replica.writes import appender, batching, commit

HOLD_PERIOD = 0.4  # That of a ring of 400 peers.


@contextlib.contextmanager
def hold_all_writes():
    with (
        mock.patch.object(batching.WriteBatcher, "_has_competitors", lambda _: True),
        mock.patch.object(commit, "_get_hold_limits", lambda *_: (HOLD_PERIOD, True)),
        mock.patch.object(appender, "MIN_MERGED_COUNT", 1),
    ):
        yield
