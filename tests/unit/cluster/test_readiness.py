import math
import os
from types import SimpleNamespace

import pytest

from topicring.cluster import readiness
from topicring.model.errors import UnavailableError


class FakeTime:
    now = 0.0

    def monotonic(self):
        return self.now

    def sleep(self, duration):
        self.now += duration


@pytest.fixture
def clock(monkeypatch):
    clock = FakeTime()
    monkeypatch.setattr(readiness, "time", clock)
    monkeypatch.setattr(
        readiness, "_fetch_body", lambda peer, *_: peer if clock.now >= peer.start_time else None
    )
    return clock


def build_peers(start_times):
    fields = {"pid": os.getpid(), "url": "URL", "log_file": os.devnull}
    return [
        SimpleNamespace(name=f"peer-{index}", start_time=start_time, **fields)
        for index, start_time in enumerate(start_times)
    ]


def test_progress_of_any_peer_restarts_the_timeout(clock):
    readiness.wait_until_listening(build_peers([200, 150, 100, 50]), timeout=60)
    assert clock.now == pytest.approx(200, abs=1)


def test_stalled_peer_is_named_while_waiting_and_in_the_error(clock, caplog):
    with pytest.raises(UnavailableError, match="no progress for 60 s, waiting for peer-0"):
        readiness.wait_until_listening(build_peers([math.inf, 10]), timeout=60)
    assert clock.now == pytest.approx(70, abs=1)
    assert caplog.messages == ["still waiting for peer-0 (URL does not answer)"] * 2
