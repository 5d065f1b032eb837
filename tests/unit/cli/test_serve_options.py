"""The network options of `serve`."""

from unittest import mock

import pytest
from click.testing import CliRunner

from topicring.cli.serve import serve_peer


@pytest.fixture
def run_serve(tmp_path):
    """Return a function that gives the settings of the peer, or else the error's text."""
    (tmp_path / "credentials").touch()
    required = ["--data-dir", str(tmp_path), "--credentials", str(tmp_path / "credentials")]

    def run_command(*arguments):
        with (
            mock.patch("topicring.server.process.has_other_workers", lambda _: False),
            mock.patch("topicring.server.streams.exit_process"),
            mock.patch("topicring.server.process.run_peer_process") as run_peer,
        ):
            result = CliRunner().invoke(serve_peer, [*required, *arguments])
        return (
            run_peer.call_args.args[0] if run_peer.called else f"{result.output}{result.exception}"
        )

    return run_command


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("5M", 5 << 20),
        ("5MB/s", 5_000_000),
        ("1.5 MiB/s", 3 << 19),
        ("40Mbit", 5_000_000),
        ("40mbit/s", 5_000_000),
        ("1Gbps", 125_000_000),
        ("100000", 100_000),
    ],
)
def test_rate_is_in_bytes_unless_it_names_bits(run_serve, text, expected):
    assert run_serve("--max-bandwidth", text).max_bandwidth == expected


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--max-bandwidth", "5Mb"], "expected a rate such as"),
        (["--max-bandwidth", "-1"], "expected a rate such as"),
        (["--max-bandwidth", "0"], "at least 32kB/s"),
        (["--gateway"], "needs --join"),
        (["--gateway", "--join", "a:1", "--advertise", "b:1"], "omit --advertise"),
        (["--local-address", "0.0.0.0:7401"], "wildcard"),
    ],
)
def test_invalid_option_is_refused(run_serve, arguments, expected):
    assert expected in run_serve(*arguments)
