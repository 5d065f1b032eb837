"""The `revoke` command."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import click

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import ADDRESS, add_exchange_directory_option
from topicring.cli.trust_session import open_session
from topicring.model.errors import InvalidRequestError, TopicringError, UnavailableError
from topicring.model.ring import COPY_COUNT
from topicring.trust.authority import Authority
from topicring.trust.names import qualify_name, validate_name


@click.command("revoke")
@add_exchange_directory_option
@click.option("--token", "tokens", multiple=True, help="A token.")
@click.option("--token-id", "token_ids", multiple=True, help="An id that issue-token printed.")
@click.option("--publisher", "publishers", multiple=True, help="All tokens issued to it so far.")
@click.option("--peer", "peer_names", multiple=True, help="A peer's name, permanently.")
@click.option(
    "--institution",
    "institutions",
    multiple=True,
    help="All its peers and the tokens that it issued, permanently.",
)
@click.option(
    "--force",
    is_flag=True,
    help="Accept a name or id with no issue record, and an --institution that ranges depend on.",
)
@click.option("--via", "address", type=ADDRESS, help="Any peer's advertised address.")
@report_interruption(
    "The revocation may be saved, and may already be spreading. "
    "Run the command again to put it in force."
)
def revoke_access(
    exchange_directory: Path,
    tokens: tuple[str, ...],
    token_ids: tuple[str, ...],
    publishers: tuple[str, ...],
    peer_names: tuple[str, ...],
    institutions: tuple[str, ...],
    force: bool,
    address: str | None,
) -> None:
    """Revoke tokens, peers or institutions.

    Adds them to the signed revocation list, and hands the list to the peer at --via, which spreads
    it to all others. With only --via, sends the current list again. An institution can revoke
    what it has issued.

    \b
    Examples:
      topicring revoke --exchange-dir exchange --publisher polar-lab --via oslo:7401
      topicring revoke --exchange-dir exchange --peer bergen-2 --via oslo:7401
    """
    if not (tokens or token_ids or publishers or peer_names or institutions or address):
        raise click.UsageError(
            "expected --token, --token-id, --publisher, --peer, --institution or --via"
        )
    authority = Authority.load(exchange_directory)
    peer_names = tuple(qualify_name(name, authority.institution) for name in peer_names)
    for institution in institutions:
        authority.check_administrator("revoke an institution")
        validate_name(institution, "institution")
    issuances = authority.read_issuances()
    publisher_by_id = {entry.token_id: entry.name for entry in issuances if entry.token_id}
    _check_issued("--publisher", publishers, set(publisher_by_id.values()))
    if not force:
        _check_issued("--token-id", token_ids, set(publisher_by_id))
        _check_issued("--peer", peer_names, {entry.name for entry in issuances if entry.is_peer})
        if institutions:
            if address is None:
                raise click.UsageError("--institution needs --via, to check the ranges, or --force")
            asyncio.run(_check_institutions(authority, address, institutions))
    revoked_ids = [
        *token_ids,
        *(authority.decode_token(token).token_id for token in tokens),
        *(token_id for token_id, name in publisher_by_id.items() if name in publishers),
    ]
    authority.revoke(token_ids=revoked_ids, peer_names=peer_names, institutions=institutions)
    if address is None:
        outcome = "Not in force yet: run `topicring revoke --via ADDRESS` to send it to a peer."
    else:
        try:
            peer_name = asyncio.run(_deliver_revocations(authority, address))
        except TopicringError as error:
            raise UnavailableError(
                f"the revocation list is saved but not delivered: {error}. "
                "Run the command again, with another --via if needed."
            ) from error
        outcome = f"Peer {peer_name} enforces it, and spreads it to the others."
    revocations = authority.read_revocations()
    click.echo(
        f"Revocation list version {revocations.version} (tokens: {len(revocations.token_ids)}, "
        f"peers: {len(revocations.peer_names)}, institutions: {len(revocations.institutions)}).\n"
        f"{outcome}"
    )


def _check_issued(option: str, values: Sequence[str], issued_values: set[str]) -> None:
    """Refuse a mistyped value, which would otherwise appear to be revoked."""
    for value in values:
        if value not in issued_values:
            raise InvalidRequestError(
                f"{option} {value!r} was never issued from this exchange directory"
                f"{'' if option == '--publisher' else '; pass --force if it is correct'}"
            )


async def _check_institutions(
    authority: Authority, address: str, institutions: Sequence[str]
) -> None:
    async with open_session(authority, [address]) as session:
        records = await session.fetch_records()
    known_names = {entry.name for entry in authority.read_issuances() if entry.institution_digest}
    known_names |= {member.peer.institution for record in records for member in record.members}
    _check_issued("--institution", institutions, known_names)
    stopped_count = 0
    for record in records:
        voters = [member for member in record.members if member.is_voter]
        survivors = [
            voter
            for voter in voters
            if voter.peer.institution not in institutions
            and voter.id not in record.load.unreachable_ids
        ]
        is_affected = any(voter.peer.institution in institutions for voter in voters)
        stopped_count += is_affected and len(survivors) < COPY_COUNT
    if stopped_count:
        raise InvalidRequestError(
            f"nothing is revoked: without {' and '.join(institutions)}, {stopped_count} of "
            f"{len(records)} ranges would have under {COPY_COUNT} running voters, and could lose "
            "acknowledged writes. Add peers at other institutions first, or pass --force"
        )


async def _deliver_revocations(authority: Authority, address: str) -> str:
    """Exchange lists with the peer at `address`, and return the peer's name."""
    async with open_session(authority, [address]) as session:
        await session.exchange_revocations()
        return session.peer.name
