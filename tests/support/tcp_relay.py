"""A proxy that changes no byte of a request or a response."""

import contextlib
import socket
import socketserver
import threading


def _copy_stream(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def _receive_message(connection):
    """Return the bytes of one HTTP message, or none if the connection has closed."""
    with connection.makefile("rb") as stream:
        lines, body_length = [], 0
        while (line := stream.readline()) not in (b"\r\n", b""):
            lines.append(line)
            if line.lower().startswith(b"content-length:"):
                body_length = int(line.partition(b":")[2])
        return b"".join([*lines, line, stream.read(body_length)])


@contextlib.contextmanager
def serve_relay(port, before_resend=None, tls_contexts=None):
    """Yield a port that leads to `port`.

    With `before_resend`, the first request of a connection is sent twice. That function runs once
    the first copy has a response, which is dropped. With `tls_contexts`, for the relay as a server
    and as a client, it ends TLS on both sides.
    """

    def connect_upstream(stack):
        upstream = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        if tls_contexts:
            upstream = tls_contexts[1].wrap_socket(upstream, server_hostname="localhost")
        return stack.enter_context(contextlib.closing(upstream))

    def serve_connection(connection, *_):
        with contextlib.ExitStack() as stack:
            if tls_contexts:
                connection = stack.enter_context(tls_contexts[0].wrap_socket(connection, True))
            upstream = connect_upstream(stack)
            if before_resend:
                request, first_upstream = _receive_message(connection), connect_upstream(stack)
                first_upstream.sendall(request)
                first_upstream.recv(1)
                before_resend()
                upstream.sendall(request)
            if tls_contexts:  # An `SSLSocket` is not safe to use from two threads.
                while request := _receive_message(connection):
                    upstream.sendall(request)
                    connection.sendall(_receive_message(upstream))
                return
            responses = threading.Thread(target=_copy_stream, args=(upstream, connection))
            responses.start()
            _copy_stream(connection, upstream)
            responses.join()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), serve_connection) as relay:
        thread = threading.Thread(target=relay.serve_forever, args=(0.01,))
        thread.start()
        try:
            yield relay.server_address[1]
        finally:
            relay.shutdown()
            thread.join()
