"""The `renew` and `replace-root` commands."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import click

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import (
    ADDRESS,
    add_exchange_directory_option,
    add_unconfirmed_option,
)
from topicring.cli.trust_session import RenewalReport, open_session
from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.trust import replacement
from topicring.trust.authority import Authority

_MAX_LISTED_NAMES = 20
_INTERRUPTION_MESSAGE = "Some peers may be renewed already. Run the command again to finish."

_add_via_option = click.option(
    "--via",
    "addresses",
    type=ADDRESS,
    multiple=True,
    required=True,
    help="Any peer's advertised address. Repeat for failover.",
)


@click.command("renew")
@add_exchange_directory_option
@_add_via_option
@click.option("--all", "is_forced", is_flag=True, help="Also renew certificates that are not due.")
@add_unconfirmed_option
@report_interruption(_INTERRUPTION_MESSAGE)
def renew_certificates(
    exchange_directory: Path, addresses: tuple[str, ...], is_forced: bool, allows_unconfirmed: bool
) -> None:
    """Renew the certificates of the running peers that this directory issued.

    A certificate is due in the last third of its lifetime. The peer keeps its key, and needs no
    restart. The ring also gets the institutions' limits. Run the command daily, as
    deploy/topicring-renew.timer does.

    \b
    Example:
      topicring renew --exchange-dir polar-lab --via oslo:7401 --via bergen:7401
    """
    authority = Authority.load(exchange_directory)
    if not authority.institution:
        replacement.allow_intermediates(authority)
    _check_report(asyncio.run(_renew_peers(authority, addresses, is_forced, allows_unconfirmed)))


@click.command("replace-root")
@add_exchange_directory_option
@_add_via_option
@click.option("--finish", is_flag=True, help="Retire the old keys.")
@click.option("--force", is_flag=True, help="Go on even if it may lock out peers or tokens.")
@add_unconfirmed_option
@report_interruption(_INTERRUPTION_MESSAGE)
def replace_root(
    exchange_directory: Path,
    addresses: tuple[str, ...],
    finish: bool,
    force: bool,
    allows_unconfirmed: bool,
) -> None:
    """Replace the administrator's keys while the exchange runs.

    The first run creates new keys, and moves every running peer to them; the old ones stay valid.
    A run with --finish retires the old keys, and so ends the tokens that they signed. Tokens that
    institutions issued stay valid.

    \b
    Examples:
      topicring replace-root --exchange-dir exchange --via oslo:7401
      topicring replace-root --exchange-dir exchange --via oslo:7401 --finish
    """
    authority = Authority.load(exchange_directory)
    authority.check_administrator("replace the root")
    if finish:
        asyncio.run(_finish_replacement(authority, addresses, force, allows_unconfirmed))
        click.echo("The old keys are retired. Back up the exchange directory again.")
        return
    report = asyncio.run(_start_replacement(authority, addresses, force, allows_unconfirmed))
    click.echo("Peers trust the old and the new keys. Back up the exchange directory again.")
    if publishers := replacement.list_outdated_publishers(authority):
        click.echo(f"Before --finish, issue new tokens to: {', '.join(publishers)}")
    _check_report(report)


async def _renew_peers(
    authority: Authority, addresses: Sequence[str], is_forced: bool, allows_unconfirmed: bool
) -> RenewalReport:
    async with open_session(authority, addresses, allows_unconfirmed) as session:
        return await session.renew_peers(is_forced)


async def _start_replacement(
    authority: Authority, addresses: Sequence[str], force: bool, allows_unconfirmed: bool
) -> RenewalReport:
    async with open_session(authority, addresses, allows_unconfirmed) as session:
        if not force and replacement.needs_reissued_root(authority):
            replacement.allow_intermediates(authority)
            _check_dependents(await session.renew_peers(is_forced=True), [])
        replacement.introduce_root(authority)
        await session.exchange_roots(session.peer)
        return await session.renew_peers(is_forced=False)


async def _finish_replacement(
    authority: Authority, addresses: Sequence[str], force: bool, allows_unconfirmed: bool
) -> None:
    was_in_progress = authority.stored.previous_ca_key is not None
    root_number = authority.roots.newest_root.number
    async with open_session(authority, addresses, allows_unconfirmed) as session:
        if authority.stored.previous_ca_key:  # Otherwise another copy may have finished it.
            report = await session.renew_peers(is_forced=False)
            _print_report(report)
            if not force:
                publishers = replacement.list_outdated_publishers(authority)
                if not (report.map_problem or report.failures):
                    stored = await session.fetch_publishers()
                    publishers += replacement.list_unrecorded_publishers(authority, stored)
                _check_dependents(report, publishers)
                if names := replacement.list_unmoved_institutions(authority):
                    raise InvalidRequestError(
                        "the keys are unchanged, because these institutions have not confirmed the "
                        f"new root: {_join_names(names)}. Repeat the command once each has run "
                        "`renew`, with release 0.7 or later, or pass --force"
                    )
            await session.exchange_revocations()  # The retirement replaces the old key's lists.
            with authority.lock_directory():
                if authority.roots.newest_root.number != root_number:
                    raise InvalidRequestError(
                        "the keys are unchanged, because another command has started a "
                        "replacement since this one began. Repeat the command to finish that one"
                    )
                replacement.retire_root(authority)
            await session.exchange_roots(session.peer)
        await session.exchange_revocations()
    finished_count = authority.roots.newest_root.number
    if finished_count and session.ring_id is None:
        raise UnavailableError(
            f"{session.find_map_problem()}, so a retirement that only it has is not in force. "
            "Deliver it with `topicring renew --via ADDRESS`, through a peer of the ring"
        )
    if not was_in_progress:
        # This may be the repeat of a run that failed after it saved the retirement.
        outcome = (
            f", and peer {session.peer.name} refuses all earlier keys" if finished_count else ""
        )
        raise InvalidRequestError(
            f"no replacement is in progress: {finished_count} are finished{outcome}. The newest "
            "keys stay valid; to replace them, run without --finish first"
        )


def _check_dependents(report: RenewalReport, publishers: Sequence[str]) -> None:
    if report.map_problem:
        raise UnavailableError(
            f"the keys are unchanged: {report.map_problem}, so not all peers could be checked. "
            "Use another --via, or pass --force"
        )
    if dependents := sorted({*publishers, *report.failures, *report.outdated_institutions}):
        raise InvalidRequestError(
            f"{len(dependents)} publishers, peers or institutions may still need the old keys: "
            f"{_join_names(dependents)}. Issue new tokens to the publishers or revoke them, start "
            "or revoke the peers, and admit the institutions again, or pass --force to exclude them"
        )


def _join_names(names: Sequence[str]) -> str:
    return ", ".join(names[:_MAX_LISTED_NAMES])


def _print_report(report: RenewalReport) -> None:
    click.echo(f"Renewed {len(report.renewed_names):,} of {report.peer_count:,} peers.")
    for name, reason in sorted(report.failures.items()):
        click.echo(f"Peer {name}: {reason}", err=True)
    if report.missing_names:
        click.echo(f"Issued, but not in the ring: {_join_names(report.missing_names)}", err=True)


def _check_report(report: RenewalReport) -> None:
    _print_report(report)
    if report.map_problem:
        raise UnavailableError(f"not all peers could be checked: {report.map_problem}")
    if report.failures:
        raise UnavailableError(f"{len(report.failures):,} peers could not be checked or renewed")
    if report.missing_names and report.silent_names:
        raise UnavailableError(
            f"{_join_names(report.missing_names)} may be running unrenewed, linked only to peers "
            f"that did not answer, such as {min(report.silent_names)}. Pass a gateway's --join "
            "addresses as --via, and revoke a peer that is gone"
        )
    if report.outdated_institutions:
        raise UnavailableError(
            "these institutions have no certificate of the new root: "
            f"{_join_names(report.outdated_institutions)}. Once each has run `renew`, the "
            "administrator repeats `replace-root` through a peer of this release, or else "
            "`admit-institution`"
        )
