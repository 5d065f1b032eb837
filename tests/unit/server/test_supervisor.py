import contextlib
import math
import select
import socket
import ssl
import time

import pytest
from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE
from topicring.gossip.range_map import RangeMap
from topicring.model.capacity import encode_capacity
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord
from topicring.server.supervisor.dispatcher import Dispatcher, Route
from topicring.server.supervisor.resources import read_cpu_quota
from topicring.server.supervisor.table import WorkerState, WorkerTable
from topicring.server.supervisor.worker import find_growth_obstacle
from topicring.transport.shared_port import SERVER_NAMES, HelloParser, create_passing_pair

GIB = 1 << 30


def build_client_hello(server_name):
    outgoing, context = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, False, server_name).do_handshake()
    return outgoing.read()


@pytest.mark.parametrize(
    ("server_name", "expected"),
    [(None, 1), ("worker-2", 2), ("worker-64", 64), ("worker-65", 1), ("example.org", 1)],
)
def test_hello_selects_a_worker_only_once_it_is_complete(server_name, expected):
    hello, parser = build_client_hello(server_name), HelloParser()
    assert {parser.parse_worker_number(hello[:length]) for length in range(len(hello))} == {None}
    assert parser.parse_worker_number(hello) == expected
    assert parser.parse_worker_number(b"GET / HTTP/1.1\r\n\r\n") == 1


class Host:
    """A dispatcher with 3 ready workers, whose listeners the test reads."""

    def __init__(self, cleanup):
        self.dispatcher = cleanup.enter_context(contextlib.closing(Dispatcher()))
        self.table, self.numbers, self._cleanup = WorkerTable.create(), {}, cleanup
        for number in (1, 2, 3):
            slot = self.table.get_slot(number)
            slot.state, slot.is_ready, slot.heartbeat_time = WorkerState.SERVING, True, math.inf
            senders, listeners = zip(create_passing_pair(), create_passing_pair(), strict=True)
            self.numbers |= dict.fromkeys(map(cleanup.enter_context, listeners), number)
            self.dispatcher.add_route(number, Route(slot, *senders, is_retiring=False))
        self.peer_address = self.dispatcher.listen_for_peers("127.0.0.1:0")[0].getsockname()
        self.http_address = self.dispatcher.listen_for_clients("127.0.0.1:0")[0].getsockname()

    def connect(self, address):
        return self._cleanup.enter_context(socket.create_connection(address))

    def accept_connection(self):
        while not (listeners := select.select(self.numbers, [], [], 0)[0]):
            self.dispatcher.dispatch_connections(0.01)
        return self.numbers[listeners[0]], self._cleanup.enter_context(listeners[0].accept()[0])

    def dispatch_clients(self, count):
        numbers = []
        for _ in range(count):
            self.connect(self.http_address)
            numbers.append(self.accept_connection()[0])
        return sorted(numbers)


@pytest.fixture
def host():
    with contextlib.ExitStack() as cleanup:
        yield Host(cleanup)


def test_stop_signal_and_a_client_arrive_together(host):
    signal_reader, signal_writer = socket.socketpair()
    with signal_writer:
        host.dispatcher.watch_socket(signal_reader, host.dispatcher.close_http_listeners)
        signal_writer.send(b"x")
        client = host.connect(host.http_address)
        host.dispatcher.dispatch_connections(10)
    with pytest.raises(ConnectionResetError):
        client.recv(1)


def test_dialer_takes_the_descriptor_of_a_listener_that_a_stop_has_closed(host):
    signal_reader, signal_writer = socket.socketpair()
    with signal_writer:
        host.dispatcher.watch_socket(signal_reader, host.dispatcher.close_http_listeners)
        signal_writer.send(b"x")
        dialers = [host.connect(host.peer_address) for _ in range(6)]
        host.connect(host.http_address)
        host.dispatcher.dispatch_connections(10)
        signal_reader.recv(1)
        dialers[0].send(build_client_hello("worker-2"))
        assert host.accept_connection()[0] == 2


def test_clients_go_in_turn_to_the_best_workers(host):
    assert host.dispatch_clients(6) == [1, 1, 2, 2, 3, 3]
    host.table.get_slot(1).heartbeat_time = time.monotonic() - 10
    assert host.dispatch_clients(4) == [2, 2, 3, 3]
    host.table.get_slot(2).is_ready = False
    assert host.dispatch_clients(2) == [3, 3]
    host.table.get_slot(3).state = WorkerState.STOPPING
    assert host.dispatch_clients(2) == [2, 2]


def test_client_waits_while_no_worker_serves(host):
    for number in (1, 2, 3):
        host.table.get_slot(number).state = WorkerState.STARTING
    for _ in range(3):
        host.connect(host.http_address)
        host.dispatcher.dispatch_connections(0.01)
    host.table.get_slot(2).state = WorkerState.SERVING
    assert [host.accept_connection()[0] for _ in range(3)] == [2, 2, 2]


def test_fragmented_hello_reaches_its_worker_whole(host):
    hello, dialer = build_client_hello(SERVER_NAMES[3]), host.connect(host.peer_address)
    for start in range(0, len(hello), 50):
        dialer.sendall(hello[start : start + 50])
        host.dispatcher.dispatch_connections(0.01)
    number, accepted = host.accept_connection()
    assert (number, accepted.recv(1 << 16)) == (3, hello)
    dialer.sendall(b"1")  # The dispatcher has waited for more bytes than that.
    assert select.select([accepted], [], [], 60)[0]


@pytest.mark.parametrize("length", [0, 20, None])
def test_truncated_hello_or_absent_worker_closes_the_connection(host, length):
    dialer = host.connect(host.peer_address)
    dialer.sendall(build_client_hello(SERVER_NAMES[4])[:length])
    dialer.shutdown(socket.SHUT_WR)
    while not select.select([dialer], [], [], 0)[0]:
        host.dispatcher.dispatch_connections(0.01)
    assert not select.select(host.numbers, [], [], 0)[0]


def build_range_map(versions, memory_bytes=0):
    members = tuple(
        Member(index, PeerInfo(f"p{index}", "", "", "", version=version), is_voter=True)
        for index, version in enumerate(versions)
    )
    range_map, load = RangeMap(), RangeLoad(memory_bytes=memory_bytes)
    range_map.merge_record(RangeRecord(1, KEY_SPACE, 1, 1, members, 1, 1, 0, load))
    return range_map


def test_no_worker_is_added_if_the_range_would_not_fit():
    level = encode_capacity(GIB)
    local = PeerInfo("p0", "", "", "", memory_level=level, disk_level=level)
    assert find_growth_obstacle(build_range_map([6, 6, 6]), local) is None
    large_map = build_range_map([6, 6, 6], memory_bytes=GIB)
    assert "lower --workers" in find_growth_obstacle(large_map, local)
    assert find_growth_obstacle(large_map, replace(local, name="other")) is None


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "250000 100000"}, 2.5),
        ("0::/a", {"a/cpu.max": "max 100000"}, math.inf),
        (
            "5:memory:/a\n4:cpu,cpuacct:/a",
            {"cpu,cpuacct/cpu.cfs_quota_us": "300000", "cpu,cpuacct/cpu.cfs_period_us": "100000"},
            3,
        ),
        ("4:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, math.inf),
    ],
)
def test_cpu_quota_is_the_lowest_of_the_cgroups(tmp_path, membership, files, expected):
    for name, text in {**files, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert read_cpu_quota(tmp_path / "membership", tmp_path) == expected
