"""The `renew` and `replace-root` commands."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import click

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import ADDRESS, add_exchange_directory_option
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
@report_interruption(_INTERRUPTION_MESSAGE)
def renew_certificates(
    exchange_directory: Path, addresses: tuple[str, ...], is_forced: bool
) -> None:
    """Renew the certificates of the running peers that this directory issued.

    A certificate is due in the last third of its lifetime. The peer keeps its key, and needs no
    restart. Run the command daily, as deploy/topicring-renew.timer does.

    \b
    Example:
      topicring renew --exchange-dir polar-lab --via oslo:7401 --via bergen:7401
    """
    authority = Authority.load(exchange_directory)
    if not authority.institution:
        replacement.allow_intermediates(authority)
    _check_report(asyncio.run(_renew_peers(authority, addresses, is_forced)))


@click.command("replace-root")
@add_exchange_directory_option
@_add_via_option
@click.option("--finish", is_flag=True, help="Retire the old keys.")
@click.option("--force", is_flag=True, help="Finish even if peers or publishers still need them.")
@report_interruption(_INTERRUPTION_MESSAGE)
def replace_root(
    exchange_directory: Path, addresses: tuple[str, ...], finish: bool, force: bool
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
        asyncio.run(_finish_replacement(authority, addresses, force))
        click.echo("The old keys are retired. Back up the exchange directory again.")
        return
    report = asyncio.run(_start_replacement(authority, addresses))
    click.echo("Peers trust the old and the new keys. Back up the exchange directory again.")
    if publishers := replacement.list_outdated_publishers(authority):
        click.echo(f"Before --finish, issue new tokens to: {', '.join(publishers)}")
    _check_report(report)


async def _renew_peers(
    authority: Authority, addresses: Sequence[str], is_forced: bool
) -> RenewalReport:
    async with open_session(authority, addresses) as session:
        return await session.renew_peers(is_forced)


async def _start_replacement(authority: Authority, addresses: Sequence[str]) -> RenewalReport:
    async with open_session(authority, addresses) as session:
        replacement.introduce_root(authority)
        await session.exchange_roots(session.peer)
        return await session.renew_peers(is_forced=False)


async def _finish_replacement(authority: Authority, addresses: Sequence[str], force: bool) -> None:
    async with open_session(authority, addresses) as session:
        if not authority.stored.previous_ca_key:
            if authority.roots.newest_root.number:
                return  # The session has delivered the retirement that an earlier run signed.
            raise InvalidRequestError("no replacement is in progress; run without --finish first")
        report = await session.renew_peers(is_forced=False)
        _print_report(report)
        dependents = [*report.failures, *replacement.list_outdated_publishers(authority)]
        if dependents and not force:
            raise InvalidRequestError(
                f"{len(dependents)} peers or publishers may still need the old keys: "
                f"{', '.join(dependents[:_MAX_LISTED_NAMES])}. Start the peers and issue new "
                "tokens to the publishers, or pass --force to exclude them"
            )
        replacement.retire_root(authority)
        await session.exchange_roots(session.peer)


def _print_report(report: RenewalReport) -> None:
    click.echo(f"Renewed {len(report.renewed_names):,} of {report.peer_count:,} peers.")
    for name, reason in sorted(report.failures.items()):
        click.echo(f"Peer {name}: {reason}", err=True)


def _check_report(report: RenewalReport) -> None:
    _print_report(report)
    if report.failures:
        raise UnavailableError(f"{len(report.failures):,} peers could not be checked or renewed")
