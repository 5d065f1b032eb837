"""Runs a client command against the test server."""

import pytest
from click.testing import CliRunner

from topicring.cli.main import main


@pytest.fixture
def run_command(server):
    runner = CliRunner(env={"TOPICRING_URL": server.url, "TOPICRING_TOKEN": server.token})
    return lambda *arguments: runner.invoke(main, arguments, catch_exceptions=False, color=True)
