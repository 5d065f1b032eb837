"""Runs a file command against the test server."""

import pytest
from click.testing import CliRunner

from topicring.cli.main import main
from topicring.files import exporting, listing


@pytest.fixture
def run_command(server, monkeypatch):
    monkeypatch.setattr(exporting, "_format_current_time", lambda: "2030-01-01T00:00:00Z")
    monkeypatch.setattr(listing, "_MAX_DELAY", 0)
    runner = CliRunner(env={"TOPICRING_URL": server.url, "TOPICRING_TOKEN": server.token})

    def run_command(*arguments, content=None):
        if content is not None:
            arguments += ("-", "--format", "csv")
        return runner.invoke(main, list(map(str, arguments)), content, catch_exceptions=False)

    return run_command
