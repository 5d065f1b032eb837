"""The `recover` command."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import click
import msgspec

from topicring.cli.grant_recovery import (
    add_confirmation_option,
    add_minority_option,
    confirm_and_sign,
    describe_request,
)
from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import DIRECTORY, EXISTING_FILE, OUTPUT_FILE, SECONDS
from topicring.cli.recover_election import run_recovery_election
from topicring.cli.terminal import print_json, print_line
from topicring.cluster.state import ClusterDirectory, ClusterState
from topicring.model.errors import ForbiddenError, InvalidRequestError
from topicring.model.recovery import RecoveryOptions, RecoveryReport
from topicring.model.ring import COPY_COUNT
from topicring.runtime.files import write_output_file
from topicring.server.control import send_command
from topicring.server.pid_file import find_process
from topicring.trust.authority import Authority
from topicring.trust.recovery_grant import read_recovery_file

_GRANT_STEPS = """\
nothing was done: this recovery needs a grant from the exchange's administrator. If the missing \
peers can be restarted or reconnected, do that instead. If most voters of the range run with \
their disks, as after a power cut, run `recover` on one of them, which needs no grant. Otherwise:
  1. Here: repeat this command with --request FILE, and send FILE to the administrator.
  2. The administrator: topicring grant-recovery FILE --exchange-dir DIR --output GRANT
  3. Here: topicring recover --data-dir {data_directory} --grant GRANT
With the administrator's directory on this host, --exchange-dir DIR does all three."""


@click.command("recover")
@click.option(
    "--data-dir",
    "data_directory",
    type=DIRECTORY,
    required=True,
    help="The data directory of any running peer.",
)
@click.option(
    "--request",
    "request_path",
    metavar="FILE",
    type=OUTPUT_FILE,
    help="Write the plan to FILE for `grant-recovery`, and change nothing.",
)
@click.option(
    "--grant",
    "grant_path",
    metavar="GRANT",
    type=EXISTING_FILE,
    help="Run the plan that the administrator has signed.",
)
@click.option(
    "--exchange-dir",
    "exchange_directory",
    type=DIRECTORY,
    envvar="TOPICRING_EXCHANGE_DIR",
    show_envvar=True,
    help="Plan, grant and run, with the administrator's keys.  [default: a local cluster's own]",
)
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Print the plan, and change nothing.")
@add_confirmation_option
@add_minority_option
@click.option(
    "--allow-empty",
    "is_empty_allowed",
    is_flag=True,
    help="With --exchange-dir: let a range of which no copy survives restart empty.",
)
@click.option(
    "--keep",
    "kept_names",
    metavar="PEER",
    multiple=True,
    help="In a dispute, keep the copy on PEER. PEER:START decides only the range [START, ...). "
    "Repeatable.",
)
@click.option(
    "--give-up",
    "given_up_names",
    metavar="PEER",
    multiple=True,
    help="Do without the copies of PEER, which runs but cannot show them. Repeatable.",
)
@click.option(
    "--restore",
    "restored_groups",
    metavar="GROUP",
    multiple=True,
    help="Revert to the quarantined copy of GROUP that `status` names. Repeatable.",
)
@click.option("--json", "as_json", is_flag=True, help="Print JSON. It never asks: see --yes.")
@click.option("--timeout", type=SECONDS, default=600.0, help="In seconds.")
def recover_ranges(
    data_directory: Path,
    request_path: Path | None,
    grant_path: Path | None,
    exchange_directory: Path | None,
    is_dry_run: bool,
    is_confirmed: bool,
    is_minority_allowed: bool,
    is_empty_allowed: bool,
    kept_names: tuple[str, ...],
    given_up_names: tuple[str, ...],
    restored_groups: tuple[str, ...],
    as_json: bool,
    timeout: float,
) -> None:
    """Restore the ranges whose majority is permanently lost.

    Each such range reverts to its best surviving copy, so acknowledged writes may be lost, and the
    exchange's administrator must grant it. If the missing peers can be restarted, restart them
    instead. Run it on a peer's host, as its user.

    \b
    Examples:
      topicring recover --data-dir /var/lib/topicring --request request.json
      topicring recover --data-dir /var/lib/topicring --grant grant.jwt
      topicring recover --data-dir /var/lib/topicring --exchange-dir exchange
    """
    mode_count = sum(map(bool, (request_path, grant_path, is_dry_run)))
    if mode_count > 1:
        raise click.UsageError("--request, --grant and --dry-run exclude each other")
    if as_json and not (is_confirmed or mode_count):
        raise click.UsageError("--json needs --yes, --dry-run, --request or --grant")
    if kept_names and restored_groups:
        raise click.UsageError("--keep and --restore exclude each other")
    options = RecoveryOptions(kept_names, given_up_names, restored_groups)

    needs_fence = request_path or grant_path or kept_names or given_up_names or restored_groups
    if not needs_fence and run_recovery_election(
        data_directory,
        is_dry_run=is_dry_run,
        is_confirmed=is_confirmed,
        as_json=as_json,
        timeout=timeout,
    ):
        return

    def execute_grant(signed_grant: str) -> RecoveryReport:
        with report_interruption(
            "The recovery continues in the peer, and cannot be cancelled. "
            "`topicring status` shows the result, and the peer's log any error."
        ):
            reply = send_command(
                data_directory, "execute-grant", timeout, grant=signed_grant, options=options
            )
        return msgspec.convert(reply, RecoveryReport)

    if grant_path:
        report = execute_grant(read_recovery_file(grant_path).decode(errors="replace").strip())
    else:
        reply = send_command(data_directory, "plan-recovery", timeout, options=options)
        report = msgspec.convert(reply, RecoveryReport)
        if not report.takeovers:
            raise InvalidRequestError("nothing to recover: every range has a leader")
    if not as_json:
        for line in _describe_report(report):
            print_line(line)

    if request_path:
        content = msgspec.json.format(msgspec.json.encode(report.build_request()))
        write_output_file(request_path, content + b"\n")
    elif not mode_count:
        if exchange_directory is None and (cluster := _find_local_cluster(data_directory)):
            exchange_directory = Path(cluster.exchange_dir)
            is_minority_allowed |= _are_peers_stopped(cluster, report)
        authority = Authority.load(exchange_directory) if exchange_directory else None
        if authority is None or authority.institution:
            raise ForbiddenError(_GRANT_STEPS.format(data_directory=data_directory))
        _check_empty_ranges(report, is_empty_allowed)
        request = report.build_request()
        execute_grant(confirm_and_sign(authority, request, is_minority_allowed, is_confirmed))

    if as_json:
        is_executed = not (is_dry_run or request_path)
        print_json({**msgspec.to_builtins(report), "is_executed": is_executed})
    elif is_dry_run:
        print_line("Dry run: nothing was changed.")
    elif request_path:
        print_line(f"Nothing was changed. Send {request_path} to the exchange's administrator.")
    else:
        print_line(f"Recovered. A group accepts writes once it has {COPY_COUNT} members.")
        print_line("Publishers can restore lost writes with `topicring sync`.")


def _find_local_cluster(data_directory: Path) -> ClusterState | None:
    """Return the state of the local cluster that has a peer on `data_directory`, if any."""
    path = data_directory.resolve()
    with suppress(InvalidRequestError, OSError):
        cluster = ClusterDirectory(path.parent.parent).load_state()
        if any(Path(peer.data_dir) == path for peer in cluster.peers):
            return cluster
    return None


def _are_peers_stopped(cluster: ClusterState, report: RecoveryReport) -> bool:
    """Return whether the pid files rule out a partition: no given-up peer has a process."""
    stopped_names = {peer.name for peer in cluster.peers if not find_process(Path(peer.pid_file))}
    return cluster.owns_exchange and stopped_names >= {*report.stopped_peers, *report.running_peers}


def _check_empty_ranges(report: RecoveryReport, is_empty_allowed: bool) -> None:
    ranges = [key_range for takeover in report.takeovers for key_range in takeover.empty_ranges]
    if ranges and not is_empty_allowed:
        raise InvalidRequestError(
            f"no copy of {', '.join(ranges)} is reachable. Only if its peers have permanently "
            "stopped, pass --allow-empty to restart it empty"
        )


def _describe_report(report: RecoveryReport) -> Iterator[str]:
    yield f"Reachable peers: {report.reachable_peer_count}"
    yield f"Unreachable peers: {', '.join(report.unreachable_peers) or 'none known'}"
    if report.former_peers:
        yield f"Former peers (left, replaced or revoked): {', '.join(report.former_peers)}"
    yield from describe_request(report)
