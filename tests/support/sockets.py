"""Real sockets and TLS contexts that misbehave."""

import contextlib
import socket


def build_address_infos(hosts, port):
    return [socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0] for host in hosts]


@contextlib.contextmanager
def drop_connections(host, port):
    """Listen with a full backlog, so that the kernel drops each further SYN."""
    with socket.create_server((host, port), backlog=0), socket.create_connection((host, port)):
        yield
