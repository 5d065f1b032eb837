import time

from topicring.coordinator.admission import Admission
from topicring.model.errors import OverloadedError
from topicring.server.http import connections


def test_refusal_behind_a_backlog_arrives_near_its_deadline(server, monkeypatch):
    def refuse_request(*_):
        raise OverloadedError("full")

    monkeypatch.setattr(Admission, "admit_request", refuse_request)
    monkeypatch.setattr(connections, "MAX_REFUSALS_PER_ITERATION", 0)  # Others take every turn.
    start_time = time.monotonic()
    response = server.send_request("GET", "/v1/descriptors?timeout_ms=100")
    assert response.status == 429
    assert time.monotonic() - start_time < 0.15
