"""The `grant-recovery` command, and the text of the plan that the administrator confirms."""

import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec

from topicring.cli.operator_options import EXISTING_FILE, OUTPUT_FILE, add_exchange_directory_option
from topicring.cli.terminal import check_standard_stream, escape_text, print_line
from topicring.model.errors import InvalidRequestError
from topicring.model.recovery import GRANT_LIFETIME, CopyReport, RecoveryRequest, TakeoverReport
from topicring.runtime.files import write_output_file
from topicring.trust.authority import Authority
from topicring.trust.recovery_grant import check_request, read_recovery_file, sign_grant

add_minority_option = click.option(
    "--minority",
    "is_minority_allowed",
    is_flag=True,
    help="Grant a plan whose peer reaches at most half of the ranges, and so may be cut off.",
)
add_confirmation_option = click.option(
    "--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation."
)


@click.command("grant-recovery")
@click.argument("request_path", metavar="FILE", type=EXISTING_FILE)
@add_exchange_directory_option
@click.option(
    "--output", metavar="GRANT", type=OUTPUT_FILE, required=True, help="The grant's file."
)
@add_minority_option
@add_confirmation_option
def grant_recovery(
    request_path: Path,
    exchange_directory: Path,
    output: Path,
    is_minority_allowed: bool,
    is_confirmed: bool,
) -> None:
    """Read and sign the plan that `recover --request FILE` wrote.

    First ask the operators of the peers that it gives up whether those have stopped for good: a
    peer behind a firewall looks the same. The grant is valid for one recovery, within an hour.

    \b
    Example:
      topicring grant-recovery request.json --exchange-dir exchange --output grant.jwt
    """
    authority = Authority.load(exchange_directory)
    try:
        request = msgspec.json.decode(read_recovery_file(request_path), type=RecoveryRequest)
    except ValueError as error:
        raise InvalidRequestError(
            f"{request_path} is not from `topicring recover --request`: {escape_text(str(error))}"
        ) from error
    for line in describe_request(request):
        print_line(line)
    grant = confirm_and_sign(authority, request, is_minority_allowed, is_confirmed)
    write_output_file(output, f"{grant}\n".encode())
    print_line(
        f"Send {output} to the operator, who has {GRANT_LIFETIME / 60:.0f} minutes to run "
        "`topicring recover --grant GRANT`."
    )


def confirm_and_sign(
    authority: Authority, request: RecoveryRequest, is_minority_allowed: bool, is_confirmed: bool
) -> str:
    """Return the grant of `request`, which the caller has printed."""
    check_request(authority, request, time.time())
    if request.is_minority and not is_minority_allowed:
        raise InvalidRequestError(
            "nothing was done: the peer reaches at most half of the ranges, so it may be cut off "
            "from a healthy ring. Check `topicring status` at other institutions. Only if the "
            "rest has permanently stopped, pass --minority"
        )
    if not is_confirmed:
        check_standard_stream(0)
        click.confirm(
            "Apart from members of groups with a leader, has every peer that did not answer, "
            "listed or not, permanently stopped? Grant the recovery",
            abort=True,
        )
    return sign_grant(authority, request, time.time())


def describe_request(request: RecoveryRequest) -> Iterator[str]:
    """Yield the lines of the plan. Each states only what `check_grant` compares with the ring."""
    yield f"Ring: {request.ring_id}"
    yield f"Groups given up: {', '.join(request.lost_groups) or 'none known'}"
    yield f"Peers given up as stopped: {', '.join(request.stopped_peers) or 'none known'}"
    if names := ", ".join(request.running_peers):
        yield f"Peers given up although they run, as they cannot show their copies: {names}"
    if not (request.stopped_peers or request.restored_copies):
        yield "An unreachable later member, which no remaining disk lists, may hold more writes."
    if request.is_minority:
        yield "WARNING: the peer reaches at most half of the ranges, so it may be cut off."
    for group, interval in request.replaced_groups.items():
        yield ""
        yield f"Group {group} IS SERVING {interval}. It stops, and its copies are quarantined."
        yield "  Any of its keys that do not revert below keep all their writes."
    for copy in request.restored_copies:
        yield ""
        yield f"{copy.range} reverts to the quarantined copy of group {copy.group} on {copy.peer}."
        yield from _describe_content(copy)
        yield "  LOST: registrations and deletions that only the serving group has."
    for takeover in [] if request.restored_copies else request.takeovers:
        yield ""
        yield from _describe_takeover(takeover)
    for copy in request.rejected_copies:
        yield ""
        yield f"{copy.range} DOES WITHOUT the copy of group {copy.group} on {copy.peer}."
        yield from _describe_content(copy)
        yield "  LOST: registrations and deletions that only it has. It is quarantined."
    for name, count in (request.damaged_counts or {}).items():
        yield ""
        yield f"The copy on {name} IS DAMAGED. Descriptors that it cannot supply: {count:,}"
        yield f"  MAY BE LOST: those that no other copy supplies. The log of {name} reports them."
    yield ""


def _describe_content(copy: CopyReport | TakeoverReport) -> Iterator[str]:
    yield f"  Descriptors in its copy: {copy.descriptor_count:,}"
    if copy.last_write_time is not None:
        write_time = datetime.fromtimestamp(copy.last_write_time, UTC)
        yield f"  Its latest write was issued at {write_time:%Y-%m-%d %H:%M:%S} UTC."


def _describe_takeover(takeover: TakeoverReport) -> Iterator[str]:
    if takeover.is_new_group:
        yield f"{takeover.peer} founds a new group for {takeover.range}."
        yield from _describe_content(takeover)
    else:
        yield f"The group of {takeover.peer} ends any blocked handoff and owns {takeover.range}."
    sources = [(interval, takeover.peer) for interval in takeover.restored_ranges]
    for interval, name in sources + [
        (imported.range, imported.peer) for imported in takeover.imports
    ]:
        yield f"  {interval} reverts to the copy on {name}."
        yield "  MAY BE LOST: registrations and deletions that only other peers have stored."
    for interval in takeover.empty_ranges:
        yield f"  {interval} RESTARTS EMPTY: no running peer has a copy. Its descriptors are lost."
