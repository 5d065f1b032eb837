from tests.unit.http.conftest import authority, server, verifier

__all__ = ["authority", "server", "verifier"]
