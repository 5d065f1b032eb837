from unittest import mock

import pytest

from topicring.server.http.responses import Response
from topicring.server.http.slow_requests import LINE_BURST, LINES_PER_SECOND, SlowRequestLog


@pytest.mark.parametrize(("is_shedding", "expected_count"), [(False, LINE_BURST), (True, 1)])
def test_shedding_peer_logs_no_burst(is_shedding, expected_count):
    log, response = SlowRequestLog(), Response(b"{}")
    call = mock.Mock(start_time=0.0, peer_calls=(), request_id=b"")
    call.operation.kind, call.request.get_header.return_value = "read", ""

    def count_lines(duration):
        results = [log.log_request(call, response, duration, is_shedding) for _ in range(50)]
        return sum(result is not response for result in results)

    assert count_lines(1.0) == expected_count
    assert count_lines(1.0 + 1 / LINES_PER_SECOND) == 1
