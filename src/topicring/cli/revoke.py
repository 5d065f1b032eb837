"""The `revoke` command."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import ADDRESS, add_exchange_directory_option
from topicring.cli.peer_connection import open_endpoint
from topicring.model.errors import InvalidRequestError, TopicringError, UnavailableError
from topicring.model.ring import PeerInfo
from topicring.server.revocations import OFFER_REVOCATIONS
from topicring.trust.authority import Authority
from topicring.trust.revocation import RevocationSet

_CALL_TIMEOUT = 10.0
_DELIVERY_TIMEOUT = 60.0


@click.command("revoke")
@add_exchange_directory_option
@click.option("--token", "tokens", multiple=True, help="A token.")
@click.option("--token-id", "token_ids", multiple=True, help="An id that issue-token printed.")
@click.option("--publisher", "publishers", multiple=True, help="All tokens issued to it so far.")
@click.option("--peer", "peer_names", multiple=True, help="A peer's name, permanently.")
@click.option("--force", is_flag=True, help="Accept a --peer or --token-id with no issue record.")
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
    force: bool,
    address: str | None,
) -> None:
    """Revoke tokens or peers.

    Adds them to the signed revocation list, and hands the list to the peer at --via, which spreads
    it to all others. With only --via, sends the current list again.

    \b
    Examples:
      topicring revoke --exchange-dir exchange --publisher polar-lab --via oslo:7401
      topicring revoke --exchange-dir exchange --peer bergen-2 --via oslo:7401
    """
    if not (tokens or token_ids or publishers or peer_names or address):
        raise click.UsageError("expected --token, --token-id, --publisher, --peer or --via")
    authority = Authority.load(exchange_directory)
    issuances = authority.read_issuances()
    publisher_by_id = {entry.token_id: entry.name for entry in issuances if entry.token_id}
    _check_issued("--publisher", publishers, set(publisher_by_id.values()))
    if not force:
        _check_issued("--token-id", token_ids, set(publisher_by_id))
        _check_issued(
            "--peer", peer_names, {entry.name for entry in issuances if not entry.token_id}
        )
    revoked_ids = [
        *token_ids,
        *(authority.decode_token(token).token_id for token in tokens),
        *(token_id for token_id, name in publisher_by_id.items() if name in publishers),
    ]
    authority.revoke(token_ids=revoked_ids, peer_names=peer_names)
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
        f"peers: {len(revocations.peer_names)}).\n{outcome}"
    )


def _check_issued(option: str, values: Sequence[str], issued_values: set[str]) -> None:
    """Refuse a mistyped value, which would otherwise appear to be revoked."""
    for value in values:
        if value not in issued_values:
            raise InvalidRequestError(
                f"{option} {value!r} was never issued from this exchange directory"
            )


async def _deliver_revocations(authority: Authority, address: str) -> str:
    """Exchange lists with the peer at `address`, and return the peer's name."""
    credentials = authority.issue_command_credentials()
    async with open_endpoint(credentials, _DELIVERY_TIMEOUT) as endpoint:
        hello = await endpoint.identify(address, _CALL_TIMEOUT)
        peer = msgspec.structs.replace(hello.peer, address=address)
        _check_not_revoked(authority, peer)
        offered = authority.read_revocations()
        offer = list(filter(None, [authority.read_signed_revocations()]))
        enforced = RevocationSet()
        for signed_list in await endpoint.call(peer, OFFER_REVOCATIONS, offer, _CALL_TIMEOUT):
            enforced.add_list(signed_list, credentials.verify_revocations(signed_list))
        # A directory that was restored from a backup regains the revocations made since.
        authority.merge_revocations(enforced.compute_union())
        _check_not_revoked(authority, peer)
        if not enforced.compute_union().includes(offered):
            raise UnavailableError(f"peer {peer.name} rejected the list's signature or format")
        return peer.name


def _check_not_revoked(authority: Authority, peer: PeerInfo) -> None:
    if peer.name in authority.read_revocations().peer_names:
        raise InvalidRequestError(f"peer {peer.name} at {peer.address} is itself revoked")
