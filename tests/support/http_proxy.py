"""An HTTP proxy for CONNECT and plain requests, which reaches only the addresses in its table."""

import base64
import contextlib
import socket
import socketserver
import threading
from urllib.parse import urlsplit


class HttpProxy(socketserver.ThreadingTCPServer):
    """`routes` maps each allowed HOST:PORT to the socket address that it leads to."""

    daemon_threads = True
    allow_reuse_address = True
    request_queue_size = 128

    def __init__(self, routes, credentials=None, address=("127.0.0.1", 0)):
        super().__init__(address, None)
        self.routes = routes
        self.request_heads = []  # The first one of each connection.
        self.address = "{}:{}".format(*self.server_address)
        self._authorization = credentials and b"Basic " + base64.b64encode(credentials.encode())
        self._connections = set()

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
        self.close_connections()

    def close_connections(self):
        for connection in list(self._connections):
            _shut_down(connection)

    def finish_request(self, client, _):
        self._connections.add(client)
        with contextlib.suppress(OSError):
            self._serve_connection(client)
        self._connections.discard(client)

    def _serve_connection(self, client):
        data = b""
        while b"\r\n\r\n" not in data:
            if not (received := client.recv(1 << 16)):
                return
            data += received
        head = data.partition(b"\r\n\r\n")[0]
        self.request_heads.append(head.decode())
        method, target, _ = head.decode().split(" ", 2)
        route = self.routes.get(target if method == "CONNECT" else urlsplit(target).netloc)
        if self._authorization and self._authorization not in head:
            client.sendall(_build_response(407))
        elif route is None:
            client.sendall(_build_response(403))
        else:
            try:
                upstream = socket.create_connection(route, timeout=3)
            except OSError:
                client.sendall(_build_response(503))
                return
            with upstream:
                upstream.settimeout(None)
                if method == "CONNECT":
                    client.sendall(b"HTTP/1.1 200 Connection established\r\n\r\n")
                else:
                    upstream.sendall(data)
                responses = threading.Thread(
                    target=_copy_stream, args=(upstream, client), daemon=True
                )
                responses.start()
                _copy_stream(client, upstream)
                responses.join()


def _build_response(status):
    return b"HTTP/1.1 %d Refused\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status


def _copy_stream(source, target):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            target.sendall(data)
    _shut_down(target)


def _shut_down(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
