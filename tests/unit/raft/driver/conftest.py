import pytest

from topicring.raft.driver import checkpoints


@pytest.fixture(autouse=True)
def use_usual_checkpoint_cost(monkeypatch):
    """These tests write for seconds, and need the checkpoints of a slower stream."""
    monkeypatch.setattr(checkpoints, "_EARLY_COST_FACTOR", 1)
