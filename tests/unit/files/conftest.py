import pytest

from tests.support.file_commands import run_command
from tests.support.http_server import authority, server, verifier

__all__ = ["authority", "run_command", "server", "verifier"]


@pytest.fixture
def administrator(authority):
    return "--token", authority.issue_token("root", is_administrator=True)
