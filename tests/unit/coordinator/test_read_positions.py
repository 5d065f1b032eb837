from topicring.coordinator.writes import _find_earliest_position
from topicring.protocol.replica_messages import LogPosition


def test_positions_in_different_logs_are_not_compared():
    assert _find_earliest_position({LogPosition(1, 9), LogPosition(1, 5)}) == LogPosition(1, 5)
    assert _find_earliest_position({LogPosition(1, 9), LogPosition(2, 5)}).index < 0
