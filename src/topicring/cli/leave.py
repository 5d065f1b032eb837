"""The `leave` command."""

import os
from contextlib import suppress
from pathlib import Path

import click
import psutil

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import DIRECTORY, SECONDS
from topicring.model.errors import TopicringError
from topicring.server.control import CommandCancelledError, send_command
from topicring.server.pid_file import wait_for_exit

_OBSTACLE_TIMEOUT = 3.0


@click.command("leave")
@click.option(
    "--data-dir", "data_directory", type=DIRECTORY, required=True, help="The peer's data directory."
)
@click.option("--timeout", type=SECONDS, default=600.0, help="In seconds.")
def leave_exchange(data_directory: Path, timeout: float) -> None:
    """Remove a running peer permanently.

    Other peers replace it in its group, and the command returns once it has exited. Run it on
    the peer's host, as the peer's user. To stop a peer that will return, run `topicring stop`.
    Ctrl-C and --timeout cancel it.

    \b
    Example:
      topicring leave --data-dir /var/lib/topicring
    """
    try:
        with report_interruption(
            "The peer did not confirm the cancellation, and may still leave. "
            "`topicring status` shows whether it has."
        ):
            pid = send_command(data_directory, "leave", timeout, client_pid=os.getpid())
    except CommandCancelledError as error:
        raise TopicringError(
            f"{error}. The peer keeps running. If its group still removes it, it joins again."
            + _fetch_obstacle_line(data_directory)
        ) from None
    with suppress(psutil.NoSuchProcess), report_interruption("The peer has left, and is exiting."):
        # The main process of a container gives no pid, and waits for this process instead.
        if pid and wait_for_exit([psutil.Process(pid)], timeout):
            raise TopicringError(f"the peer has left, but its process {pid} has not exited")
    click.echo(f"The peer on {data_directory} has left the exchange.")


def _fetch_obstacle_line(data_directory: Path) -> str:
    with suppress(TopicringError):  # The line is only a hint.
        if obstacle := send_command(data_directory, "get-removal-obstacle", _OBSTACLE_TIMEOUT):
            return f"\n{obstacle}."
    return ""
