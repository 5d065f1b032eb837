"""Gets a peer without a group admitted to one."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from topicring.balancing.balancer import choose_group
from topicring.balancing.counts import is_surplus_worker
from topicring.gossip.range_map import RangeMap
from topicring.health.member_health import DIAL_BACK_TIMEOUT, PROBE_PEER_COUNT
from topicring.membership.leadership.reconfigurator import ADDRESS_CHECK_TIMEOUT
from topicring.membership.planning import run_planner
from topicring.model.errors import InvalidRequestError, QuotaExceededError, TopicringError
from topicring.model.ring import (
    VOTER_COUNT,
    GroupId,
    Member,
    PeerInfo,
    RangeRecord,
    generate_id,
    get_live_members,
)
from topicring.protocol.membership_messages import DIAL_BACK, JOIN_GROUP, JoinReply, JoinRequest
from topicring.protocol.method import CallError
from topicring.protocol.state_size import StateSize
from topicring.raft.driver.machine import COPY_MARGIN_SHARE, MEMORY_MARGIN_BYTES
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.runtime.diagnostics import ActiveWarning, format_bytes
from topicring.runtime.tasks import gather_results
from topicring.storage.disk import Identity
from topicring.transport.hello import DuplicateNameError, describe_duplicate

logger = logging.getLogger(__name__)

JOIN_TIMEOUT = 12.0
# After a range has proven too large, those of this share of its size are skipped for a while.
OVERFLOW_SIZE_SHARE = 0.8
MIN_OVERFLOW_BACKOFF = 15.0
MAX_OVERFLOW_BACKOFF = 240.0
DUPLICATE_CHECK_TIMEOUT = 1.0
MAX_AVOIDED_GROUPS = 4
RECORD_POLL_COUNT = 15
RECORD_POLL_INTERVAL = 0.1
MAX_ADDRESS_FAILURES = 3
# A check times out behind a firewall, but also on an overloaded host. Only the firewall makes
# every attempt end that way, for the two minutes that this many take.
MAX_CONSECUTIVE_ADDRESS_TIMEOUTS = 20


class Joiner:
    def __init__(
        self,
        context: ReplicaContext,
        range_map: RangeMap,
        on_fatal_error: Callable[[TopicringError], None],
    ) -> None:
        self.next_group_id: GroupId | None = None  # Tried once, before `choose_group`.
        self.contacts: Sequence[Member] = ()  # Of that group, if its record may be outdated.
        self.is_address_verified = False
        self.refusal: str | None = None  # Why the last group did not admit this peer.
        self.exceeds_peer_limit = False  # That group knew of no slot that this peer has.
        self.capacity_warning = ActiveWarning(logger)
        # The map may still list a group that has dissolved, is full or does not answer.
        self._avoided_ids: deque[GroupId] = deque(maxlen=MAX_AVOIDED_GROUPS)
        self._context = context
        self._range_map = range_map
        self._on_fatal_error = on_fatal_error
        self._address_failure_count = 0
        self._address_timeout_count = 0
        self._overflow_bytes = 0.0
        self._overflow_backoff = 0.0
        self._overflow_expiry = -math.inf

    def record_overflow(self, group_id: GroupId) -> None:
        """Call after leaving a range for its size, which its record may understate."""
        now, record = self._context.runtime.get_time(), self._range_map.get_record(group_id)
        is_repeated = now < self._overflow_expiry + MAX_OVERFLOW_BACKOFF
        backoff = 2 * self._overflow_backoff if is_repeated else MIN_OVERFLOW_BACKOFF
        self._overflow_backoff = min(backoff, MAX_OVERFLOW_BACKOFF)
        self._overflow_expiry = now + self._overflow_backoff
        self._overflow_bytes = OVERFLOW_SIZE_SHARE * record.load.byte_count if record else math.inf

    async def request_admission(
        self, dissolved_ids: Iterable[GroupId]
    ) -> tuple[Identity, JoinReply] | None:
        """Make one attempt. Return the new membership if it succeeds."""
        context, endpoint = self._context, self._context.endpoint
        group_id, self.next_group_id = self.next_group_id, None
        contacts, self.contacts = self.contacts, ()
        record = await self._wait_for_record(group_id) if group_id else None
        newer_ids = [
            known.group_id
            for known in self._range_map.get_records()
            if known.protocol_version > endpoint.local.version
        ]
        avoided_ids = {*dissolved_ids, *self._avoided_ids, *newer_ids}
        if is_surplus_worker(context.manifest, self._range_map.get_records(), endpoint.local):
            self.capacity_warning.set(
                "every group has its limit of this host's workers, and a further range needs "
                f"workers of {VOTER_COUNT} credentials; add workers elsewhere, or lower --workers"
            )
            return None
        record = await self._choose_fitting_group(record, avoided_ids)
        if record is None or endpoint.ring_id is None:
            return None
        if not self.is_address_verified and (duplicate := await self._find_duplicate()):
            self._on_fatal_error(DuplicateNameError(describe_duplicate(duplicate)))
            return None
        member = Member(generate_id(context.runtime.rng), endpoint.local, is_voter=False)
        request = JoinRequest(record.group_id, member, not self.is_address_verified)
        group = GroupCaller(context, record.group_id, (*record.members, *contacts))
        started_at = context.runtime.get_time()
        self.exceeds_peer_limit = False
        try:
            reply = await group.call(JOIN_GROUP, request, JOIN_TIMEOUT)
        except InvalidRequestError as error:
            logger.warning("could not join group %x: %s", record.group_id, error)
            self.refusal = str(error)
            duration = context.runtime.get_time() - started_at
            await self._handle_address_failure(record, error, duration)
            return None
        except QuotaExceededError as error:
            if self.refusal != str(error):
                logger.warning("waiting to join: %s", error)
            self.refusal, self.exceeds_peer_limit = str(error), True
            return None
        except TopicringError as error:
            logger.info("could not join group %x: %s", record.group_id, error)
            self._address_timeout_count = 0
            self._avoided_ids.append(record.group_id)
            return None
        self._avoided_ids.clear()
        self.refusal = None
        return Identity(endpoint.ring_id, record.group_id, member.id), reply

    async def _choose_fitting_group(
        self, preferred: RangeRecord | None, avoided_ids: set[GroupId]
    ) -> RangeRecord | None:
        context = self._context
        space = await context.disk.measure_space()
        free_memory_bytes = context.runtime.measure_available_memory()
        sizes = {
            record.group_id: StateSize.from_load(record.load)
            for record in self._range_map.get_records()
        }
        for margin_share in (1.0, COPY_MARGIN_SHARE):  # Prefer a range that could still grow.
            disk_bytes = space.free_bytes - int(margin_share * space.margin_bytes)
            memory_bytes = free_memory_bytes - int(margin_share * MEMORY_MARGIN_BYTES)
            large_ids = {key for key in sizes if not sizes[key].fits_in(memory_bytes, disk_bytes)}
            if len(large_ids) < len(sizes) and not (preferred and preferred.group_id in large_ids):
                break
        if sizes and len(large_ids) == len(sizes):
            size = min(sizes.values(), key=lambda size: size.memory_bytes)
            self.capacity_warning.set(
                "no range fits this peer: the smallest needs "
                f"{format_bytes(size.required_memory_bytes)} of memory and "
                f"{format_bytes(size.required_disk_bytes)} of disk, but "
                f"{format_bytes(max(0, memory_bytes))} and {format_bytes(max(0, disk_bytes))} "
                "are free; add what is missing, or raise --max-memory or --max-disk"
            )
            return None
        if context.runtime.get_time() < self._overflow_expiry:
            large_ids |= {key for key in sizes if sizes[key].byte_count >= self._overflow_bytes}
            if len(large_ids) == len(sizes):
                self.capacity_warning.set(
                    "no range fits this peer: its last one outgrew its memory or disk, and none "
                    "is much smaller; add either, or raise --max-memory or --max-disk"
                )
                return None
        self.capacity_warning.clear()
        if preferred and preferred.group_id not in large_ids:
            return preferred
        local, rng = context.endpoint.local, context.runtime.rng
        avoided_ids = avoided_ids | large_ids
        choose = partial(
            choose_group, context.manifest, peer=local, rng=rng, avoided_ids=avoided_ids
        )
        record = await run_planner(context.runtime, self._range_map, choose)
        if record and record.group_id in large_ids:
            self._avoided_ids.clear()  # The groups that fit get another attempt.
            return None
        return record

    async def _find_duplicate(self) -> PeerInfo | None:
        """A leader without a link to the other process of this name would admit this one too."""
        endpoint = self._context.endpoint
        for record in self._range_map.get_records():
            for member in record.members:
                if member.peer.name == endpoint.local.name:
                    with contextlib.suppress(CallError):
                        hello = await endpoint.probe_address(member.peer, DUPLICATE_CHECK_TIMEOUT)
                        if hello.incarnation != endpoint.incarnation:
                            return hello.peer
        return None

    async def _wait_for_record(self, group_id: GroupId) -> RangeRecord | None:
        """The new group of a split may not be in this peer's map yet."""
        for _ in range(RECORD_POLL_COUNT):
            if record := self._range_map.get_record(group_id):
                return record
            await asyncio.sleep(RECORD_POLL_INTERVAL)
        return None

    async def _handle_address_failure(
        self, record: RangeRecord, error: InvalidRequestError, duration: float
    ) -> None:
        if duration < ADDRESS_CHECK_TIMEOUT / 2:
            self._address_failure_count += 1
        else:
            self._address_timeout_count += 1
        if (
            self._address_failure_count < MAX_ADDRESS_FAILURES
            and self._address_timeout_count < MAX_CONSECUTIVE_ADDRESS_TIMEOUTS
        ):
            return
        if record.protocol_version > self._context.endpoint.local.version:
            self._on_fatal_error(error)  # It is no failure of the address.
            return
        # All refusals may be those of one leader, whose own links are at fault.
        results = await self._request_dial_backs(record)
        if True in results:
            self._address_failure_count = self._address_timeout_count = 0
            self._avoided_ids.append(record.group_id)
        elif False in results:
            self._on_fatal_error(error)

    async def _request_dial_backs(self, record: RangeRecord) -> list[bool | None]:
        """Return whether some members can connect to this peer. None means that one cannot tell."""
        endpoint = self._context.endpoint

        async def request_dial_back(peer: PeerInfo) -> bool | None:
            with contextlib.suppress(TopicringError):
                return await endpoint.call(peer, DIAL_BACK, None, DIAL_BACK_TIMEOUT)
            return None

        members = get_live_members(record) or record.members
        peers = [member.peer for member in members if member.peer.name != endpoint.local.name]
        # A peer of this host also reaches a loopback or firewalled address.
        peers = [peer for peer in peers if peer.host != endpoint.local.host] or peers
        return await gather_results(*map(request_dial_back, peers[:PROBE_PEER_COUNT]))
