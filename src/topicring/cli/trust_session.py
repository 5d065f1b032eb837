"""What `revoke`, `renew` and `replace-root` do over the peer protocol."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

import msgspec

from topicring.cli.leader_confirmation import is_leader_confirmed
from topicring.cli.peer_connection import open_endpoint
from topicring.curve.interval import KEY_SPACE
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import (
    InvalidRequestError,
    TopicringError,
    UnauthenticatedError,
    UnavailableError,
)
from topicring.model.ring import GroupId, PeerInfo, RangeRecord, RingId, get_live_members
from topicring.protocol.gossip_messages import FETCH, FetchRequest
from topicring.protocol.method import CallError, Method, NoReplyError, Reply, Request
from topicring.protocol.replica_messages import COUNT_ROWS, IS_CURRENT, CountReply, CountRequest
from topicring.runtime.tasks import gather_results
from topicring.server.renewals import (
    INSTALL_CERTIFICATE,
    OFFER_INSTITUTIONS,
    OFFER_ROOTS,
    TrustState,
)
from topicring.server.revocations import OFFER_REVOCATIONS, RESERVE_REVOCATIONS, Reservation
from topicring.transport.endpoint import Endpoint
from topicring.transport.hello import describe_revocation
from topicring.trust import certificates
from topicring.trust.authority import Authority
from topicring.trust.founding_ticket import discard_ticket
from topicring.trust.renewal import Renewer
from topicring.trust.replacement import record_receipt
from topicring.trust.revocation import RevocationList, unite_lists
from topicring.trust.ring_file import RING_FILE, RingFile, read_ring_file, write_ring_file
from topicring.trust.roots import is_closing_list, verify_revocations
from topicring.trust.signing import DECODE_ERRORS

_CALL_TIMEOUT = 10.0
_MIN_RETRY_TIMEOUT = 1.0
_SESSION_TIMEOUT = 7200.0  # Each call has a timeout of its own.
_PROBE_DELAYS = (0.0, 0.5, 1.5)  # A voter is briefly not current after a change of leader.
_CONFIRMATION_TIMEOUT = 10.0  # Longer than an election.
_CONFIRMATION_INTERVAL = 0.25
_CONCURRENT_PEER_COUNT = 32
_RECORDED_ADDRESS_COUNT = 32
_CERTIFICATES_PER_CALL = 256  # The peer verifies them on its event loop.
_CONFIRMATION_ADVICE = (
    "use another --via. If the ring in use has no leader, as when its certificates or keys need "
    "this command, pass --unconfirmed"
)


@dataclass
class RenewalReport:
    peer_count: int = 0
    renewed_names: list[str] = field(default_factory=list)
    failures: dict[str, str] = field(default_factory=dict)  # By peer name.
    # Due, but in no record and linked to no peer: stopped, never started, or gone for good.
    missing_names: list[str] = field(default_factory=list)
    silent_names: list[str] = field(default_factory=list)  # Of others' peers, which may know those.
    outdated_institutions: list[str] = field(default_factory=list)
    map_problem: str | None = None


class TrustSession:
    def __init__(self, authority: Authority, endpoint: Endpoint, peer: PeerInfo) -> None:
        self.peer = peer  # The one at --via.
        self.ring_id: RingId | None = None
        self.records: list[RangeRecord] = []  # Its map of the ring.
        self.other_addresses: list[str] = []  # The other values of --via.
        self._is_confirmed = False
        self._authority = authority
        self._endpoint = endpoint
        self._renewer = Renewer(authority)
        self._relays: dict[str, PeerInfo] = {}  # By the name of a gateway.

    async def _send_offer(
        self, peer: PeerInfo, method: Method[Request, Reply], offer: Request
    ) -> Reply:
        """A retirement makes each peer close its connections once. `method` is idempotent."""
        deadline = time.monotonic() + _CALL_TIMEOUT
        try:
            return await self._endpoint.call(peer, method, offer, _CALL_TIMEOUT)
        except NoReplyError:
            if (timeout := deadline - time.monotonic()) < _MIN_RETRY_TIMEOUT:
                raise
            return await self._endpoint.call(peer, method, offer, timeout)

    async def exchange_roots(self, peer: PeerInfo) -> TrustState:
        offer = list(self._authority.roots.signed_updates)
        state = await self._send_offer(peer, OFFER_ROOTS, offer)
        self._renewer.adopt_state(state.root_updates, state.certificate)
        return state

    async def fetch_revocations(self, offer: Iterable[bytes] = ()) -> RevocationList:
        """Return all revocations that the peer enforces once it has `offer`."""
        roots, peer = self._authority.roots, self.peer
        signed_lists = await self._send_offer(peer, OFFER_REVOCATIONS, [*offer])
        lists = [roots.last_retirement.revocations or RevocationList()]
        is_closed = is_closing_list(self._authority.read_signed_revocations(), roots)
        for signed_list in signed_lists:
            with suppress(UnauthenticatedError):  # The peer has it from before a retirement.
                lists.append(verify_revocations(signed_list, roots, is_closed=is_closed))
        return unite_lists(lists)

    async def can_store_values(self) -> bool:
        """The peer replies to an offer of revocations only after a write to its disk."""
        try:
            await self._send_offer(self.peer, OFFER_REVOCATIONS, [])
        except (UnavailableError, CallError):
            return False
        return True

    async def exchange_revocations(self) -> RevocationList:
        """Deliver the directory's list, and return all revocations that the peer enforces."""
        authority, peer = self._authority, self.peer
        self.check_not_revoked(offered := authority.read_revocations())
        enforced = await self.fetch_revocations(authority.export_revocations())
        # A directory that was restored from a backup regains the revocations made since.
        authority.merge_revocations(enforced)
        self.check_not_revoked(enforced)
        if not enforced.includes(offered):
            raise UnavailableError(f"peer {peer.name} rejected the list's signature or format")
        return enforced

    async def spread_revocations(self) -> list[PeerInfo]:
        """Hand the directory's list to every voter, and return those that have not confirmed it.

        Leaders check each write's token, so no range whose voters have confirmed accepts one.
        Revoked voters get the list too: if the ring cannot reach them, they could keep serving.
        """
        offer = self._authority.export_revocations()
        members = (member for record in self.records for member in record.members)
        pending = {m.peer for m in members if m.is_voter and m.peer.name != self.peer.name}

        async def visit_peer(peer: PeerInfo) -> None:
            try:
                await self._send_offer(peer, OFFER_REVOCATIONS, offer)
            except TopicringError as error:
                # A peer that learns of its revocation closes the link, and refuses the retry.
                if describe_revocation(peer.name) not in str(error):
                    return
            pending.remove(peer)

        with suppress(TimeoutError):
            async with asyncio.timeout(_CALL_TIMEOUT):
                await _visit_peers(list(pending), visit_peer)
        return list(pending)

    async def offer_limits(self) -> None:
        await self._offer_institutions(self._renewer.list_limit_offers())

    async def fetch_records(self) -> None:
        request = FetchRequest([], [KEY_SPACE])
        self.records = await self._send_offer(self.peer, FETCH, request)

    async def confirm_leader(self) -> None:
        """Raise unless a leader confirms, within the time of an election, that the ring is live."""
        name, deadline = self.peer.name, time.monotonic() + _CONFIRMATION_TIMEOUT
        if self.ring_id is None:
            raise UnavailableError(f"peer {name} has not joined the ring; {_CONFIRMATION_ADVICE}")
        while not await is_leader_confirmed(self._endpoint, self.peer, self.records):
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"no leader confirms peer {name}, so it may be cut off, or belong to a ring "
                    f"that has been replaced; {_CONFIRMATION_ADVICE}"
                )
            await asyncio.sleep(_CONFIRMATION_INTERVAL)
            await self.fetch_records()
        self._is_confirmed = True

    def record_ring(self) -> None:
        """Keep `bootstrap` from founding another, also in a directory that did not found it."""
        if self.ring_id is None or self._authority.institution:
            return
        if not self._is_confirmed and read_ring_file(self._authority):
            return  # This ring may be older than the recorded one.
        others = sorted(
            {member.peer.address for record in self.records for member in record.members}
        )
        addresses = tuple(dict.fromkeys([self.peer.address, *others[:_RECORDED_ADDRESS_COUNT]]))
        ring = RingFile(
            f"{self.ring_id:016x}", addresses, True, _read_replaced_ids(self._authority)
        )
        discard_ticket(self._authority)
        with suppress(OSError):  # A read-only directory can still distribute its revocations.
            write_ring_file(self._authority, ring)

    def find_map_problem(self) -> str | None:
        """Return why `records` may omit some of the ring's members, or None."""
        name, records = self.peer.name, self.records
        if self.ring_id is None:
            return f"peer {name} has not joined the ring"
        if gaps := IntervalSet(record.interval for record in records).find_gaps(KEY_SPACE):
            return f"peer {name} knows no owner of {len(gaps)} intervals, such as {gaps[0]}"
        return None

    async def find_running_names(self, group_ids: Mapping[PeerInfo, GroupId]) -> set[str]:
        """Return the peers that have a current copy of their group in `group_ids`.

        A range record reports a failure, or the loss of a disk, only after seconds.
        """
        names = set()

        async def probe_peer(peer: PeerInfo) -> None:
            with suppress(TopicringError):
                for delay in _PROBE_DELAYS:
                    await asyncio.sleep(delay)
                    if await self._endpoint.call(peer, IS_CURRENT, group_ids[peer], _CALL_TIMEOUT):
                        names.add(peer.name)
                        return

        await _visit_peers(group_ids, probe_peer)
        return names

    async def reserve_revocations(
        self, peers: Iterable[PeerInfo], reservation: Reservation
    ) -> dict[str, RevocationList]:
        """Return all reservations at each of `peers` that answers."""
        replies = {}

        async def visit_peer(peer: PeerInfo) -> None:
            with suppress(TopicringError):
                replies[peer.name] = await self._send_offer(peer, RESERVE_REVOCATIONS, reservation)

        await _visit_peers(peers, visit_peer)
        return replies

    async def fetch_publishers(self) -> set[str]:
        """Return those that have descriptors. Raises unless every range answers."""
        await self.fetch_records()  # Ranges may have moved during the session.
        if problem := self.find_map_problem():
            raise UnavailableError(f"{problem}; repeat the command, or pass --force")
        publishers: set[str] = set()
        slots = asyncio.Semaphore(_CONCURRENT_PEER_COUNT)

        async def visit_range(record: RangeRecord) -> None:
            request = CountRequest(record.interval, None, _CALL_TIMEOUT, is_quorum_read=True)
            for peer in (member.peer for member in get_live_members(record)):
                with suppress(TopicringError):
                    async with slots:
                        reply = await self._endpoint.call(peer, COUNT_ROWS, request, _CALL_TIMEOUT)
                    if isinstance(reply, CountReply) and reply.end == record.interval.end:
                        publishers.update(name for name, count in reply.counts.items() if count)
                        return
            raise UnavailableError(
                f"range {record.interval} did not list its publishers; repeat the command, or "
                "pass --force"
            )

        await gather_results(*map(visit_range, self.records))
        return publishers

    async def renew_peers(self, is_forced: bool) -> RenewalReport:
        revocations, renewer = await self.exchange_revocations(), self._renewer
        roots = self._authority.roots
        if roots.accepts_retired_lists and self._is_confirmed and not self._authority.institution:
            # The directory's list now includes those of the retired key.
            self._authority.revoke(token_ids=[roots.closing_entry])
            await self.exchange_revocations()
        await self.offer_limits()
        is_replacing_root = len(self._authority.roots.current.roots) > 1
        if is_replacing_root and self._authority.institution:
            await self._exchange_institutions()  # Its peers need its new certificate.
        members = (
            member for record in self.records for member in record.absent_members + record.members
        )
        known_peers = {member.peer.name: member.peer for member in members}
        known_peers[self.peer.name] = self.peer
        due_names = renewer.list_outdated_peers(revocations, is_forced)
        if not due_names <= known_peers.keys():
            known_peers |= await self._identify_other_peers()
        report, visited_names = RenewalReport(map_problem=self.find_map_problem()), set()

        self._endpoint.set_router(lambda target, _: self._relays.get(target.name))

        async def visit_peer(peer: PeerInfo) -> None:
            visited_names.add(peer.name)
            is_responsible = renewer.is_responsible(peer.name)
            report.peer_count += is_responsible
            try:
                state = await self.exchange_roots(peer)
                for unlisted_peer in state.unlisted_peers:
                    known_peers.setdefault(unlisted_peer.name, unlisted_peer)
                for gateway in state.gateways:
                    if known_peers.setdefault(gateway.name, gateway).is_gateway:
                        self._relays.setdefault(gateway.name, peer)
                if is_responsible and await self._renew_peer(peer, state, is_forced):
                    report.renewed_names.append(peer.name)
            except TopicringError as error:
                if is_responsible:
                    report.failures[peer.name] = str(error)
                else:
                    report.silent_names.append(peer.name)

        # A peer without a group is known only to those that it has links to.
        while peers := [
            peer
            for name, peer in known_peers.items()
            if name not in visited_names
            and not revocations.covers_peer(name, peer.institution)
            and (renewer.is_responsible(name) or not due_names <= known_peers.keys())
        ]:
            await _visit_peers(peers, visit_peer)
        report.missing_names = sorted(due_names.difference(known_peers))
        if is_replacing_root:
            report.outdated_institutions = await self._exchange_institutions()
            if self._authority.institution and not report.outdated_institutions:
                record_receipt(self._authority)
                await self.exchange_revocations()
        return report

    async def _identify_other_peers(self) -> dict[str, PeerInfo]:
        """A site may reach its relays at the addresses of --via, and at no advertised one."""
        peers = {}

        async def identify_peer(address: str) -> None:
            with suppress(TopicringError):
                hello = await self._endpoint.identify(address, _CALL_TIMEOUT)
                if hello.ring_id == self.ring_id and hello.peer.name != self.peer.name:
                    peers[hello.peer.name] = msgspec.structs.replace(hello.peer, address=address)

        await gather_results(*map(identify_peer, self.other_addresses))
        return peers

    async def _exchange_institutions(self) -> list[str]:
        """Move institutions to the new root. Return those that are not moved."""
        held_pems = await self._send_offer(self.peer, OFFER_INSTITUTIONS, [])
        if offers := self._renewer.list_institution_offers(held_pems):
            held_pems = await self._offer_institutions(offers)
        return sorted(self._renewer.list_outdated_institutions(held_pems))

    async def _offer_institutions(self, pems: list[bytes]) -> list[bytes]:
        """Return the certificates that the peer then holds, or none if `pems` is empty."""
        held_pems = []
        for start in range(0, len(pems), _CERTIFICATES_PER_CALL):
            part = pems[start : start + _CERTIFICATES_PER_CALL]
            held_pems = await self._send_offer(self.peer, OFFER_INSTITUTIONS, part)
        return held_pems

    async def _renew_peer(self, peer: PeerInfo, state: TrustState, is_forced: bool) -> bool:
        name = peer.credential_name
        if peer.is_gateway:
            institution = self._verify_relayed_chain(name, state.certificate)
        elif link := self._endpoint.get_link(peer.name):
            institution = link.peer.institution  # Unlike a range record, a link proves it.
        else:
            raise UnavailableError("the link closed")
        if chain := self._renewer.renew_chain(name, institution, state.certificate, is_forced):
            await self._send_offer(peer, INSTALL_CERTIFICATE, chain)
        return chain is not None

    def _verify_relayed_chain(self, name: str, chain: str) -> str:
        """Return the institution. No handshake has proven that the key of `chain` has `name`."""
        authority = self._authority
        issuers = [root.decode_certificate() for root in authority.roots.current.roots]
        with suppress(*DECODE_ERRORS):
            leaf, *intermediates = certificates.decode_chain(chain)
            subject, institution = certificates.read_subject(leaf)
            if subject == name and (
                # The administrator then certifies only a key that its directory has recorded.
                (intermediates and not authority.institution)
                or any(
                    certificates.is_issued_by(leaf, issuer)
                    for issuer in (authority.issuer.certificate, *issuers)
                )
            ):
                return institution
        raise InvalidRequestError(f"{authority.directory} has not issued its certificate")

    def check_not_revoked(self, revocations: RevocationList) -> None:
        peer = self.peer
        if revocations.covers_peer(peer.name, peer.institution):
            raise InvalidRequestError(f"peer {peer.name} at {peer.address} is itself revoked")


def _read_replaced_ids(authority: Authority) -> tuple[str, ...]:
    return ring.replaced_ids if (ring := read_ring_file(authority)) else ()


async def _visit_peers(
    peers: Iterable[PeerInfo], visit_peer: Callable[[PeerInfo], Awaitable[None]]
) -> None:
    remaining = iter(peers)

    async def visit_remaining() -> None:
        for peer in remaining:
            await visit_peer(peer)

    await asyncio.gather(*(visit_remaining() for _ in range(_CONCURRENT_PEER_COUNT)))


@asynccontextmanager
async def open_session(
    authority: Authority, addresses: Sequence[str], allows_unconfirmed: bool
) -> AsyncIterator[TrustSession]:
    """Use the first of `addresses` whose peer knows the whole ring and can write to its disk.

    If there is none, use any that answers: it still enforces and spreads what it cannot store.
    Unless `allows_unconfirmed`, only a peer that a leader confirms counts.
    """
    async with open_endpoint(authority.issue_command_credentials(), _SESSION_TIMEOUT) as endpoint:
        failures: list[str] = []
        sessions: list[tuple[bool, TrustSession]] = []
        for address in addresses:
            try:
                session = await connect_session(authority, endpoint, address)
                if not allows_unconfirmed:
                    await session.confirm_leader()
            except (UnavailableError, CallError) as error:
                failures.append(str(error))
                continue
            can_store = len(addresses) == 1 or await session.can_store_values()
            if can_store and session.find_map_problem() is None:
                sessions = [(can_store, session)]
                break
            sessions.append((can_store, session))
        if not sessions:
            raise UnavailableError("; ".join(failures))
        _, session = max(sessions, key=lambda pair: (pair[0], len(pair[1].records)))
        session.other_addresses = [other for other in addresses if other != session.peer.address]
        session.record_ring()
        yield session


async def connect_session(authority: Authority, endpoint: Endpoint, address: str) -> TrustSession:
    """Exchange root updates with the peer at `address`, and fetch its map."""
    try:
        hello = await endpoint.identify(address, _CALL_TIMEOUT)
    except TopicringError as error:
        if endpoint.is_revoked:
            raise InvalidRequestError(f"institution {authority.institution} is revoked") from error
        raise UnavailableError(_add_certificate_advice(str(error))) from error
    if hello.ring_id is not None and f"{hello.ring_id:016x}" in _read_replaced_ids(authority):
        raise UnavailableError(
            f"peer {hello.peer.name} at {address} belongs to ring {hello.ring_id:016x}, which "
            "`bootstrap` has replaced; restart it on an empty directory. Only if that ring is in "
            f"use after all, delete {authority.directory / RING_FILE}"
        )
    peer = msgspec.structs.replace(hello.peer, address=address)
    session = TrustSession(authority, endpoint, peer)
    session.ring_id = hello.ring_id
    await session.exchange_roots(peer)
    await session.fetch_records()
    return session


def _add_certificate_advice(message: str) -> str:
    """Either side may be the one that rejects the other's certificate, in OpenSSL's words."""
    if "certificate has expired" in message:
        return (
            f"{message}; unless this host's clock is wrong, issue the peer's name again with "
            "`topicring issue-peer --overwrite`, install the credentials, and reload the peer. "
            "Meanwhile, pass another peer to --via"
        )
    # The command's own certificate is new, so only a clock can invalidate its dates.
    if "certificate expired" in message or "certificate is not yet valid" in message:
        return f"{message}; synchronize the clocks of this host and of the peer"
    if "certificate" in message.lower() or "unknown ca" in message:
        return (
            f"{message}; the peer may be of another exchange, or its root may have been replaced; "
            "an institution then needs a new admission file for its first request"
        )
    return message
