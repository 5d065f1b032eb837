"""Whether a serving log includes a copy that has forked from it at a recovery election."""

import pytest

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import CopyVersion, Restoration
from topicring.protocol.raft_state import Lineage, Recovery

ELECTION = Recovery(index=11, id=7, previous_term=2, acknowledged_index=8)


def describe_log(recoveries, acknowledged_index, position):
    lineage = Lineage(recoveries, position[1], acknowledged_index, position)
    version = CopyVersion(1, position[1])
    return Restoration(KEY_SPACE, version, 1, position, lineage.recovery_id, lineage)


@pytest.mark.parametrize(
    ("term", "acknowledged_index", "serving_acknowledged_index", "expected"),
    [
        pytest.param(2, 10, 20, True, id="unacknowledged tail"),
        pytest.param(3, 8, 20, True, id="unacknowledged tail of a later term"),
        pytest.param(3, 10, 20, False, id="acknowledged entries of a later term"),
        pytest.param(2, 11, 20, False, id="acknowledged tail"),
        pytest.param(2, 10, 10, False, id="unacknowledged election"),
    ],
)
def test_only_a_tail_that_never_committed_is_no_loss(
    term, acknowledged_index, serving_acknowledged_index, expected
):
    serving = describe_log((ELECTION,), serving_acknowledged_index, (4, 20))
    assert serving.includes(describe_log((), acknowledged_index, (term, 12))) == expected
