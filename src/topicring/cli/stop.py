"""Planned stops. A grant delays other peers' stops, so only the control socket gives one."""

import os
import time
from contextlib import suppress
from pathlib import Path

import click
import msgspec
import psutil

from topicring.cli.operator_options import DIRECTORY, SECONDS
from topicring.model.api import StopDecision
from topicring.model.errors import TopicringError
from topicring.server.control import send_command
from topicring.server.pid_file import wait_for_exit

_POLL_INTERVAL = 1.0
_COMMAND_TIMEOUT = 20.0
_EXIT_TIMEOUT = 30.0


@click.command("stop")
@click.option(
    "--data-dir", "data_directory", type=DIRECTORY, required=True, help="The peer's data directory."
)
@click.option("--timeout", type=SECONDS, default=600.0, help="In seconds.")
def stop_peer(data_directory: Path, timeout: float) -> None:
    """Stop a running peer, once its group can do without it.

    The members of a group take turns, so that it stays writable. The peer keeps its data, and may
    return. Run it on the peer's host, as the peer's user. SIGTERM stops a peer at once.

    \b
    Example:
      topicring stop --data-dir /var/lib/topicring && reboot
    """
    deadline, last_reason = time.monotonic() + timeout, None
    while True:
        reply = send_command(data_directory, "stop", _COMMAND_TIMEOUT, client_pid=os.getpid())
        decision = msgspec.convert(reply["decision"], StopDecision)
        if decision.reason is None:
            break
        if decision.final or time.monotonic() >= deadline:
            raise TopicringError(
                f"the peer keeps running: {decision.reason}. SIGTERM stops it regardless"
            )
        if decision.reason != last_reason:
            click.echo(f"Waiting: {(last_reason := decision.reason)}", err=True)
        time.sleep(_POLL_INTERVAL)
    with suppress(psutil.NoSuchProcess):
        if (pid := reply["pid"]) and wait_for_exit([psutil.Process(pid)], _EXIT_TIMEOUT):
            raise TopicringError(f"the peer is stopping, but its process {pid} has not exited")
    click.echo(f"The peer on {data_directory} has stopped.")


def reserve_stop(data_directory: Path, credential_name: str) -> StopDecision:
    """Take the turn of the peer on `data_directory`, which must have `credential_name`."""
    reply = send_command(data_directory, "reserve-stop", _COMMAND_TIMEOUT, name=credential_name)
    return msgspec.convert(reply, StopDecision)
