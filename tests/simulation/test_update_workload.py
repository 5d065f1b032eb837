"""The random workload detects a deletion by source that lacks one of its two protections."""

import pytest

from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.scheduler import SimulationError
from topicring.coordinator import source_deletion, writes
from topicring.protocol.replica_messages import GUARD_PREFIX

SCENARIO = build_plain_scenario(request_rate=1.0, update_share=10.0, duration=20.0)


def test_unconditional_deletions_are_detected(monkeypatch):
    monkeypatch.setattr(writes._RoutedWrite, "build_condition", lambda *_: None)
    with pytest.raises(SimulationError, match="overlapping updates left"):
        run_scenario(SCENARIO)


def test_repeat_that_passes_the_guard_is_detected(monkeypatch):
    delete_keys = source_deletion.delete_keys

    def share_attempt_name(context, keys, publisher, *arguments, **options):
        name = GUARD_PREFIX if publisher.startswith(GUARD_PREFIX) else publisher
        return delete_keys(context, keys, name, *arguments, **options)

    monkeypatch.setattr(source_deletion, "delete_keys", share_attempt_name)
    with pytest.raises(SimulationError, match="deleted in a repeat"):
        run_scenario(SCENARIO)


def test_unmodified_peers_pass():
    counters = run_scenario(SCENARIO).counters
    assert counters["counts"] and counters["cancellations.prevented"]
