"""The `doctor` command."""

from pathlib import Path

import click
import msgspec

from topicring.cli.operator_options import DIRECTORY
from topicring.cli.terminal import print_json, print_table
from topicring.model.diagnosis import Finding
from topicring.server.control import send_command

_TIMEOUT = 180.0  # Each check has a timeout of its own.


@click.command("doctor")
@click.option(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    default="/var/lib/topicring",
    help="The peer's data directory.",
)
@click.option("--json", "is_json", is_flag=True, help="Print the findings as JSON.")
def diagnose_peer(data_directory: Path, is_json: bool) -> None:
    """Check a running peer from outside and inside.

    Up to 3 other peers test its inbound port, large frames, throughput and clock, and it tests its
    own CPU, disk and memory. Run it on the peer's host, as the peer's user. The exit code is 1 if
    a check fails.

    \b
    Example:
      topicring doctor --data-dir /var/lib/topicring
    """
    findings = msgspec.convert(send_command(data_directory, "doctor", _TIMEOUT), list[Finding])
    if is_json:
        print_json(findings)
    else:
        print_table(
            ["CHECK", "RESULT", "DETAIL"], [[f.check, f.outcome, f.detail] for f in findings]
        )
    if any(finding.outcome == "failed" for finding in findings):
        raise click.exceptions.Exit(1)
