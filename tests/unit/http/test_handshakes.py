"""The order and the rate of handshakes, on a loop whose iterations are scripted."""

import asyncio
from unittest import mock

import pytest

from topicring.server.http.handshakes import TIME_SHARE, HandshakeQueue


def run_closed_loop(client_count, iteration_duration, is_lagging):
    """Return how many handshakes of 1 ms each client gets in 10 s. It reconnects at once."""
    now, counts, started = 0.0, [0] * client_count, list(range(client_count))
    queue = HandshakeQueue(lambda: now, lambda: is_lagging)
    with mock.patch.object(asyncio, "get_running_loop"):
        while (now := now + iteration_duration) < 10:
            for client in started:
                queue.add_handshake(lambda client=client: not started.append(client))
            started.clear()
            queue._start_handshakes()
            for client in started:
                counts[client] += 1
    return counts


@pytest.mark.parametrize("iteration_duration", [0.001, 0.03])
def test_reconnecting_clients_starve_nobody_and_get_their_time_share(iteration_duration):
    counts = run_closed_loop(40, iteration_duration, is_lagging=True)
    assert min(counts) > 20
    assert sum(counts) == pytest.approx(TIME_SHARE * 10_000, rel=0.05)


def test_loop_without_lag_runs_a_handshake_in_each_iteration():
    assert sum(run_closed_loop(40, 0.001, is_lagging=False)) > 9900
