"""The least CPU that one message costs among many processes, whose caches are therefore cold.

Each process forwards every message over a random one of its TCP connections, and does nothing else.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import resource
import select
import socket
import ssl
import tempfile
import time
from pathlib import Path

import uvloop

from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority

MESSAGE = bytes(200)
MESSAGES_IN_FLIGHT = 2
DIALS_PER_PROCESS = 3
DURATION = 3.0


class Connection:
    def __init__(self, tcp_socket, context, is_server):
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self.socket, self.write = tcp_socket, tcp_socket.send
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, is_server)


def connect_pair(listener, client_context, server_context):
    client = Connection(socket.create_connection(listener.getsockname()), client_context, False)
    server = Connection(listener.accept()[0], server_context, True)
    for sender, receiver in [(client, server), (server, client)] * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            sender.tls.do_handshake()
        receiver.incoming.write(sender.outgoing.read())
    return client, server


def forward_messages(index, connections, message_counts, event_loop, uses_tls):
    rng = random.Random(index)

    def send_message(data):
        connection = connections[int(rng.random() * len(connections))]
        if uses_tls:
            connection.tls.write(data)
            data = connection.outgoing.read()
        connection.write(data)

    def handle_data(connection, data):
        message_counts[index] += 1
        if uses_tls:
            connection.incoming.write(data)
            while connection.incoming.pending:
                send_message(connection.tls.read(16384))
        else:
            for _ in range(len(data) // len(MESSAGE)):
                send_message(MESSAGE)

    class Forwarder(asyncio.Protocol):
        def __init__(self, connection):
            self.connection = connection

        def connection_made(self, transport):
            self.connection.write = transport.write

        def data_received(self, data):
            handle_data(self.connection, data)

    if index < MESSAGES_IN_FLIGHT:
        send_message(MESSAGE)
    if event_loop == "uvloop":
        loop = uvloop.new_event_loop()
        for connection in connections:
            loop.run_until_complete(
                loop.create_connection(lambda c=connection: Forwarder(c), sock=connection.socket)
            )
        loop.run_forever()
    poller = select.epoll()
    by_descriptor = {connection.socket.fileno(): connection for connection in connections}
    for descriptor in by_descriptor:
        poller.register(descriptor, select.EPOLLIN)
    while True:
        for descriptor, _ in poller.poll():
            connection = by_descriptor[descriptor]
            handle_data(connection, connection.socket.recv(16384))


def measure_microseconds(connections, event_loop, uses_tls):
    context = multiprocessing.get_context("fork")
    message_counts = context.RawArray("q", len(connections))
    processes = [
        context.Process(
            target=forward_messages, args=(*entry, message_counts, event_loop, uses_tls)
        )
        for entry in enumerate(connections)
    ]
    for process in processes:
        process.start()
    samples = []
    for _ in range(2):
        time.sleep(DURATION)
        statistics = [Path(f"/proc/{process.pid}/schedstat").read_text() for process in processes]
        samples.append((sum(int(text.split()[0]) for text in statistics), sum(message_counts)))
    for process in processes:
        process.kill()
        process.join()
    for own_connections in connections:
        for connection in own_connections:  # The next run starts from the same TLS state.
            with contextlib.suppress(BlockingIOError):
                connection.socket.recv(16384, socket.MSG_DONTWAIT)
    return (samples[1][0] - samples[0][0]) / (samples[1][1] - samples[0][1]) / 1000


def run_benchmark(process_count):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory() as directory:
        credentials = Authority.create(Path(directory), Manifest(exchange_id="b")).issue_peer("p")
    contexts = credentials.create_client_context(), credentials.create_server_context()
    connections = [[] for _ in range(process_count)]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for index in range(process_count):
            for offset in random.choices(range(1, process_count), k=DIALS_PER_PROCESS):
                client, server = connect_pair(listener, *contexts)
                connections[index].append(client)
                connections[(index + offset) % process_count].append(server)
    for event_loop in ("epoll", "uvloop"):
        for uses_tls in (False, True):
            microseconds = measure_microseconds(connections, event_loop, uses_tls)
            print(f"{event_loop}, TLS {uses_tls}: {microseconds:.0f} us CPU per message")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=250)
    run_benchmark(parser.parse_args().processes)
