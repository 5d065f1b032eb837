import socket
from contextlib import closing

import pytest

from topicring.cluster.ports import PortReservations, read_ephemeral_range
from topicring.model.errors import TopicringError


def test_concurrent_allocations_are_disjoint_and_not_ephemeral():
    with closing(PortReservations()) as first, closing(PortReservations()) as second:
        ports = first.allocate_ports("127.0.0.1", 2000) + second.allocate_ports("127.0.0.1", 2000)
    assert len(set(ports)) == 4000
    assert set(ports).isdisjoint(read_ephemeral_range())


def test_claiming_a_used_port_names_it():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        with pytest.raises(TopicringError, match=f"port {port} "):
            PortReservations().claim_ports("127.0.0.1", range(port, port + 2))
