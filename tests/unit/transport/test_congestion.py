"""The kernel's figures of a connection, and the vote of several hosts."""

import socket
import struct
from types import SimpleNamespace

import pytest

from topicring.transport.congestion import is_majority_congested, probe_congestion


def create_transport(tcp_socket):
    return SimpleNamespace(is_closing=lambda: False, get_extra_info=lambda _: tcp_socket)


def test_loopback_connection_is_not_congested():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
    ):
        assert not probe_congestion(create_transport(client))


@pytest.mark.parametrize(
    ("state", "age_ms", "round_trip_ms", "min_round_trip_ms", "expected"),
    [
        pytest.param(0, 10, 42, 1, False, id="delayed-acknowledgements"),
        pytest.param(0, 10, 300, 150, False, id="long-path"),
        pytest.param(0, 10, 80, 1, True, id="queue"),
        pytest.param(3, 10, 2, 1, True, id="loss"),
        pytest.param(4, 900, 2, 1, None, id="partition"),
    ],
)
def test_only_a_queue_or_a_loss_on_a_live_path_is_congestion(
    state, age_ms, round_trip_ms, min_round_trip_ms, expected
):
    info = bytearray(152)
    info[1] = state
    for offset, value in (
        (56, age_ms),
        (68, 1000 * round_trip_ms),
        (148, 1000 * min_round_trip_ms),
    ):
        struct.pack_into("I", info, offset, value)
    transport = create_transport(SimpleNamespace(getsockopt=lambda *_: bytes(info)))
    assert probe_congestion(transport) is expected


def test_one_slow_host_is_no_congestion():
    assert not is_majority_congested([("a", True)] * 8 + [("b", None)])
    assert not is_majority_congested([("a", True), ("b", True), ("c", False), ("d", False)])
    assert is_majority_congested([("a", True), ("b", True), ("c", False), ("d", None)])
