"""Makes leaders hold and merge all writes, as they do only with small shares in a large ring."""

import contextlib
from unittest import mock

from topicring.protocol.replica_messages import MAX_BATCHING_PERIOD
from topicring.replica.writes import appender, batching, commit

HOLD_PERIODS = 0.4, MAX_BATCHING_PERIOD  # That of a ring of 400 peers, and the longest.


def _get_hold_limits(context, replica, *_):
    return HOLD_PERIODS[replica.identity.group_id % 2], True


@contextlib.contextmanager
def hold_all_writes():
    with (
        mock.patch.object(batching.WriteBatcher, "_has_competitors", lambda _: True),
        mock.patch.object(commit, "_get_hold_limits", _get_hold_limits),
        mock.patch.object(appender, "MIN_MERGED_COUNT", 1),
    ):
        yield
