"""The `revoke` command."""

import asyncio
import contextlib
import random
from collections.abc import Iterable, Sequence
from pathlib import Path

import click
from msgspec.structs import replace

from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import (
    ADDRESS,
    add_exchange_directory_option,
    add_unconfirmed_option,
)
from topicring.cli.trust_session import TrustSession, open_session
from topicring.model.descriptor import validate_publisher
from topicring.model.errors import InvalidRequestError, TopicringError, UnavailableError
from topicring.model.ring import COPY_COUNT, PeerInfo, generate_id
from topicring.model.worker_names import get_credential_name
from topicring.server.revocations import RESERVATION_LIFETIME, Reservation
from topicring.trust.authority import Authority
from topicring.trust.names import qualify_name, validate_name
from topicring.trust.revocation import RevocationList, unite_lists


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
    help="Accept a name or id with no issue record, and peers that ranges may depend on.",
)
@click.option("--via", "address", type=ADDRESS, help="Any peer's advertised address.")
@add_unconfirmed_option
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
    allows_unconfirmed: bool,
) -> None:
    """Revoke tokens, peers or institutions.

    Adds them to the signed revocation list, and hands the list to the peer at --via and to every
    voter. With only --via, sends the current list again. An institution can revoke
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
    for name in peer_names:
        if (credential_name := get_credential_name(name)) != name:
            raise click.UsageError(
                f"--peer {name} is a worker; --peer {credential_name} revokes all of its workers"
            )
    for institution in institutions:
        authority.check_administrator("revoke an institution")
        validate_name(institution, "institution")
    issuances = authority.read_issuances()
    publisher_by_id = {entry.token_id: entry.name for entry in issuances if entry.token_id}
    for publisher in publishers:
        validate_publisher(publisher)
    if any(token_id.startswith("eyJ") for token_id in token_ids):
        raise click.UsageError("--token-id got a whole token; pass that with --token")
    if not force:
        _check_issued("--publisher", publishers, set(publisher_by_id.values()))
        _check_issued("--token-id", token_ids, set(publisher_by_id))
        _check_issued("--peer", peer_names, {entry.name for entry in issuances if entry.is_peer})
        if (institutions or peer_names) and address is None:
            raise click.UsageError(
                f"{'--institution' if institutions else '--peer'} needs --via, to check the "
                "ranges, or --force"
            )
    revoked_ids = [*token_ids, *(authority.decode_token(token).token_id for token in tokens)]
    spellings = _add_spellings(
        institutions, (subject.institution for subject in authority.read_subjects())
    )
    added = RevocationList(peer_names=frozenset(peer_names), institutions=spellings)
    if address and (institutions or peer_names):
        added = asyncio.run(_inspect_ring(authority, address, added, force, allows_unconfirmed))
    authority.revoke(
        token_ids=revoked_ids,
        peer_names=peer_names,
        institutions=added.institutions,
        publishers=publishers,
    )
    if address is None:
        outcome = "Not in force yet: run `topicring revoke --via ADDRESS` to send it to a peer."
    else:
        try:
            delivery = _deliver_revocations(authority, address, allows_unconfirmed)
            peer_name, unconfirmed_peers = asyncio.run(delivery)
        except TopicringError as error:
            raise UnavailableError(
                f"the revocation list is saved but not delivered: {error}. "
                "Run the command again, with another --via if needed."
            ) from error
        covers_peer = authority.read_revocations().covers_peer
        revoked_names = [p.name for p in unconfirmed_peers if covers_peer(p.name, p.institution)]
        if revoked_names:
            click.echo(
                f"These revoked voters did not answer: {', '.join(sorted(revoked_names))}. If a "
                "majority of a group runs out of reach, it keeps serving until it is stopped.",
                err=True,
            )
        outcome = f"Peer {peer_name} enforces it, and so does every voter."
        if unconfirmed_count := len(unconfirmed_peers) - len(revoked_names):
            outcome = (
                f"Peer {peer_name} enforces it, and spreads it to the {unconfirmed_count:,} voters "
                "that did not confirm it."
            )
        if allows_unconfirmed:
            outcome = (
                f"Peer {peer_name} enforces it, but may not reach the others. Once the ring has a "
                "leader, run `topicring revoke --via ADDRESS` without --unconfirmed."
            )
    revocations = authority.read_revocations()
    token_count = sum(":" not in token_id for token_id in revocations.token_ids)
    click.echo(
        f"Revocation list version {revocations.version} (tokens: {token_count}, "
        f"peers: {len(revocations.peer_names)}, institutions: {len(revocations.institutions)}).\n"
        f"{outcome}"
    )


def _check_issued(option: str, values: Sequence[str], issued_values: set[str]) -> None:
    """Refuse a mistyped value, which would otherwise appear to be revoked."""
    for value in values:
        if value not in issued_values:
            raise InvalidRequestError(
                f"{option} {value!r} was never issued from this exchange directory; "
                "pass --force if it is correct"
            )


def _add_spellings(institutions: Iterable[str], known_names: Iterable[str]) -> frozenset[str]:
    """An admitted institution's name is in lower case, but a peer's certificate may differ."""
    names = frozenset(institutions)
    return names.union(name for name in known_names if name.lower() in names)


async def _inspect_ring(
    authority: Authority,
    address: str,
    added: RevocationList,
    force: bool,
    allows_unconfirmed: bool,
) -> RevocationList:
    """Return `added` with the spellings that members use. Unless `force`, check and deliver it.

    The check holds only while its reservations last, and any later command delivers a saved list.
    So a checked revocation is saved only once it is in force.
    """
    with contextlib.suppress(*([UnavailableError] if force else [])):
        async with open_session(authority, [address], force or allows_unconfirmed) as session:
            names = {
                member.peer.institution
                for record in session.records
                for member in record.members + record.absent_members
            }
            added = replace(added, institutions=_add_spellings(added.institutions, names))
            if not force:
                session.check_not_revoked(added)
                _check_map(session, added)
                issuances = authority.read_issuances()
                names.update(issuance.name for issuance in issuances if issuance.institution_digest)
                names.update(subject.institution for subject in authority.read_subjects())
                _check_issued("--institution", sorted(added.institutions), names)
                await _check_ranges(authority, session, added, generate_id(random.SystemRandom()))
                await _deliver_checked_list(authority, session, added)
    return added


async def _deliver_checked_list(
    authority: Authority, session: TrustSession, added: RevocationList
) -> None:
    signed_list = authority.sign_document(added, "revocation-list").encode()
    try:
        await session.fetch_revocations([signed_list])
    except TopicringError as error:
        raise UnavailableError(
            f"nothing is saved, and the revocation may not be in force: {error}. Run the command "
            "again, with another --via if needed."
        ) from error


def _check_map(session: TrustSession, added: RevocationList) -> None:
    problem, records = session.find_map_problem(), session.records
    partner_ids = {record.load.handoff.partner_id for record in records if record.load.handoff}
    listed_names = {member.peer.name for record in records for member in record.members}
    if partner_ids.difference(record.group_id for record in records) and (
        added.institutions or not added.peer_names <= listed_names
    ):
        problem = problem or "a range is being handed to a group whose members are not known yet"
    # After a restart, such a record has the members of the last checkpoint.
    if intervals := [record.interval for record in records if record.leader_id is None]:
        problem = problem or f"range {intervals[0]} has no leader that confirms its members"
    if problem:
        raise UnavailableError(
            f"nothing is revoked, because not all ranges could be checked: {problem}. Try again, "
            "use another --via, or pass --force"
        )


async def _check_ranges(
    authority: Authority, session: TrustSession, added: RevocationList, command_id: int
) -> None:
    earlier = await session.fetch_revocations()
    revoked = unite_lists([added, earlier, authority.read_revocations()])
    survivors_by_group = {}
    for record in session.records:
        voters = [member for member in record.members if member.is_voter]
        identities = {voter: (voter.peer.name, voter.peer.institution) for voter in voters}
        if any(
            added.covers_peer(*identity) and not earlier.covers_peer(*identity)
            for identity in identities.values()
        ):
            survivors_by_group[record.group_id] = [
                voter.peer
                for voter, identity in identities.items()
                if not revoked.covers_peer(*identity)
                and voter.id not in record.load.unreachable_ids
            ]
    group_ids = {peer: key for key, peers in survivors_by_group.items() for peer in peers}
    running_names = await session.find_running_names(group_ids)
    running_peers = [peer for peer in group_ids if peer.name in running_names]
    # Two commands that each count 3 of 5 voters share one, which tells the later of the earlier.
    replies = await session.reserve_revocations(running_peers, Reservation(command_id, added))
    reserved = unite_lists(replies.values())
    contested_names = {
        peer.name for peer in running_peers if reserved.covers_peer(peer.name, peer.institution)
    }
    counted_names = replies.keys() - contested_names
    running_counts = (
        sum(peer.name in counted_names and group_ids[peer] == group_id for peer in peers)
        for group_id, peers in survivors_by_group.items()
    )
    if stopped_count := sum(count < COPY_COUNT for count in running_counts):
        await session.reserve_revocations(running_peers, Reservation(command_id, RevocationList()))
        advice = (
            f"Another command has begun to revoke {', '.join(sorted(contested_names))}; if it "
            f"failed, try again in {RESERVATION_LIFETIME:g} s"
            if contested_names
            else "Add peers at other institutions first, or pass --force"
        )
        names = " and ".join(sorted(added.institutions | added.peer_names))
        raise InvalidRequestError(
            f"nothing is revoked: without {names}, {stopped_count} of {len(session.records)} "
            f"ranges would have under {COPY_COUNT} running voters, and could lose "
            f"acknowledged writes. {advice}"
        )


async def _deliver_revocations(
    authority: Authority, address: str, allows_unconfirmed: bool
) -> tuple[str, list[PeerInfo]]:
    """Return the name of the peer at `address`, and the voters that may lack the list."""
    async with open_session(authority, [address], allows_unconfirmed) as session:
        await session.exchange_revocations()
        if session.ring_id is None:
            raise UnavailableError(f"{session.find_map_problem()}, so it alone enforces the list")
        return session.peer.name, await session.spread_revocations()
