from tests.support.http_server import authority, server, verifier

__all__ = ["authority", "server", "verifier"]
