"""Runs the commands that change trust."""

from click.testing import CliRunner

from topicring.cli.main import main


def run_command(directory, peer, *arguments, expected_exit_code=0):
    options = ["--exchange-dir", str(directory), "--via", peer.address]
    result = CliRunner().invoke(main, [*arguments, *options], catch_exceptions=False)
    assert result.exit_code == expected_exit_code, result.output
    return result.output
