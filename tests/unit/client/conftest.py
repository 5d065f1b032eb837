from tests.support.client.fixtures import client, client_type
from tests.support.client.write_outcomes import proxied_server
from tests.support.http_server import authority, server, verifier

__all__ = ["authority", "client", "client_type", "proxied_server", "server", "verifier"]
