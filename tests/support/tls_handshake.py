"""A TLS handshake in memory."""

import ssl
from contextlib import suppress


def perform_handshake(server_context, client_context):
    """Return the server's and the client's side. Raises `ssl.SSLError` if either refuses."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client = client_context.wrap_bio(to_client, to_server)
    # A client that first offers another key exchange group needs a second round trip.
    for side in (client, server) * 2:
        with suppress(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    server.do_handshake()
    return server, client


def create_anonymous_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def get_remote_certificate(connection):
    return ssl.DER_cert_to_PEM_cert(connection.getpeercert(binary_form=True))
