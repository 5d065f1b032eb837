"""The `recover` command."""

from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import DIRECTORY, SECONDS
from topicring.cli.terminal import check_standard_stream, print_json, print_line
from topicring.model.errors import InvalidRequestError
from topicring.model.recovery import RecoveryReport, TakeoverReport
from topicring.model.ring import COPY_COUNT
from topicring.server.control import send_command


@click.command("recover")
@click.option(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    required=True,
    help="The data directory of any running peer.",
)
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Print the plan, and change nothing.")
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
@click.option(
    "--allow-empty",
    "is_empty_allowed",
    is_flag=True,
    help="Let a range of which no copy survives restart empty.",
)
@click.option(
    "--keep",
    "kept_names",
    metavar="PEER",
    multiple=True,
    help="If rival recoveries or forks both have writes, keep the copy on PEER. Repeatable.",
)
@click.option("--json", "as_json", is_flag=True, help="Print JSON. Needs --yes or --dry-run.")
@click.option("--timeout", type=SECONDS, default=600.0, help="In seconds.")
def recover_ranges(
    data_directory: Path,
    is_dry_run: bool,
    is_confirmed: bool,
    is_empty_allowed: bool,
    kept_names: tuple[str, ...],
    as_json: bool,
    timeout: float,
) -> None:
    """Restore the ranges whose majority is permanently lost.

    Each such range reverts to its best surviving copy, so acknowledged writes may be lost. If the
    missing peers can be restarted, restart them instead. Run it on a peer's host, as its user.

    \b
    Examples:
      topicring recover --data-dir /var/lib/topicring --dry-run
      topicring recover --data-dir /var/lib/topicring
    """
    if as_json and not (is_confirmed or is_dry_run):
        raise click.UsageError("--json needs --yes or --dry-run")
    keep = " ".join(kept_names)
    reply = send_command(data_directory, "preview-recovery", timeout, keep=keep)
    report = msgspec.convert(reply, RecoveryReport)
    if not report.takeovers:
        raise InvalidRequestError("nothing to recover: every range has a leader")
    if not as_json:
        for line in _describe_report(report):
            print_line(line)
    if not is_dry_run:
        _check_empty_ranges(report, is_empty_allowed)
        if not is_confirmed:
            check_standard_stream(0)
            click.confirm("Are the unreachable peers permanently lost? Recover", abort=True)
        with report_interruption(
            "The recovery continues in the peer, and cannot be cancelled. "
            "`topicring status` shows the result, and the peer's log any error."
        ):
            send_command(data_directory, "recover", timeout, plan_id=report.plan_id, keep=keep)
    if as_json:
        print_json({**reply, "is_executed": not is_dry_run})
    elif is_dry_run:
        print_line("Dry run: nothing was changed.")
    else:
        print_line(f"Recovered. A group accepts writes once it has {COPY_COUNT} members.")
        print_line("Publishers can restore lost writes with `topicring sync`.")


def _check_empty_ranges(report: RecoveryReport, is_empty_allowed: bool) -> None:
    ranges = [each for takeover in report.takeovers for each in takeover.empty_ranges]
    if ranges and not is_empty_allowed:
        raise InvalidRequestError(
            f"no copy of {', '.join(ranges)} is reachable; pass --allow-empty to restart it empty"
        )


def _describe_report(report: RecoveryReport) -> Iterator[str]:
    unreachable = report.unreachable_peers
    yield f"Reachable peers: {report.reachable_peer_count}"
    yield f"Unreachable peers: {', '.join(unreachable) or 'none known'}"
    if report.former_peers:
        yield f"Former peers (left, replaced or revoked): {', '.join(report.former_peers)}"
    if not unreachable:
        yield "An unreachable later member, which no remaining disk lists, may hold more writes."
    if len(unreachable) >= report.reachable_peer_count:
        yield "WARNING: at least half of the peers are unreachable. Rule out a network partition."
    for takeover in report.takeovers:
        yield ""
        yield from _describe_takeover(takeover)
    yield ""


def _describe_takeover(takeover: TakeoverReport) -> Iterator[str]:
    if takeover.is_new_group:
        yield f"{takeover.peer} founds a new group for {takeover.range}."
        yield f"  Descriptors in its copy: {takeover.descriptor_count:,}"
        if takeover.last_write_time is not None:
            time = datetime.fromtimestamp(takeover.last_write_time, UTC)
            yield f"  Its latest write was issued at {time:%Y-%m-%d %H:%M:%S} UTC."
    else:
        yield f"The group of {takeover.peer} ends any blocked handoff and owns {takeover.range}."
    sources = [(interval, takeover.peer) for interval in takeover.restored_ranges]
    for interval, name in sources + [(each.range, each.peer) for each in takeover.imports]:
        yield f"  {interval} reverts to the copy on {name}."
        yield "  MAY BE LOST: registrations and deletions that only unreachable peers have stored."
    for interval in takeover.empty_ranges:
        yield f"  {interval} RESTARTS EMPTY: no running peer has a copy. Its descriptors are lost."
