"""The check of leased replies, against scripted replicas and clock sources."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from tests.support.fake_coordinator import (
    LOCAL,
    REFUSED,
    SILENT,
    FakeExchange,
    get_elapsed_time,
    run_in_virtual_time,
)
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.coordinator.coordinator import Coordinator
from topicring.curve.interval import KEY_SPACE_START
from topicring.model.clocks import ClockReading, LeaseMode
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import PeerInfo
from topicring.protocol.replica_messages import READ_CLOCK, LeaseClaim
from topicring.runtime.overload import OverloadMonitor

NOW = 1000.0


class LeasedExchange(FakeExchange):
    """Each peer is an institution of its own name. Clock sources are linked, and hold no range."""

    def __init__(self, clock_source_count=4, **options):
        super().__init__(**options)
        self.deadline = NOW + 2
        self.wall_times = {}  # By name; None for a peer that gives no reading.
        self.expired_names = ()  # Their replies carry a deadline that has passed.
        self.clock_sources = [
            PeerInfo(name, f"{name}:1", name, "west", name)
            for name in (f"clock-source-{index}" for index in range(clock_source_count))
        ]
        self.endpoint.get_connected_peers = lambda: self.clock_sources
        for record in self.true_map.get_records():
            members = tuple(
                replace(member, peer=replace(member.peer, institution=member.peer.name))
                for member in record.members
            )
            self.update_group(record.group_id, members=members, lease_mode=LeaseMode.THREE_CLOCK)
        self.gossip.merge_records(self.true_map.get_records())

    def create_coordinator(self, read_policy=None):
        runtime = SimulatedRuntime(asyncio.get_running_loop())
        self.endpoint.overload = OverloadMonitor(runtime)
        return Coordinator(
            runtime,
            self.endpoint,
            self.manifest,
            self.gossip,
            read_policy or ReadPolicy(),
            lambda: self._read_clock(LOCAL),
        )

    async def run_query(self, read_policy=None):
        vector = self.get_vector(0)
        self.coordinator = self.create_coordinator(read_policy)
        answer = await self.query(vector, 5, 5.0)
        assert answer.hits == self.compute_hits(vector, 5) and not answer.missing
        return answer

    def get_clock_source_names(self):
        return [call.name for call in self.endpoint.calls if call.request is None]

    def get_quorum_flags(self):
        return [call.request.is_quorum_read for call in self.endpoint.calls if call.request]

    def _read_clock(self, peer):
        wall_time = self.wall_times.get(peer.name, NOW)
        return None if wall_time is None else ClockReading(peer.institution, wall_time)

    def _handle_call(self, peer, method, request):
        if method is READ_CLOCK:
            return self._read_clock(peer)
        reply = super()._handle_call(peer, method, request)
        if not request.is_quorum_read:
            deadline = NOW if peer.name in self.expired_names else self.deadline
            reply.lease = LeaseClaim(deadline, self._read_clock(peer))
        return reply


@run_in_virtual_time
async def test_one_replica_needs_one_clock_source_in_the_same_round():
    exchange = LeasedExchange(range_count=1)
    answer = await exchange.run_query()
    assert (answer.peers_contacted, len(exchange.get_clock_source_names())) == (2, 1)
    assert exchange.get_quorum_flags() == [False]
    assert get_elapsed_time() == pytest.approx(0.001, abs=0.0005)


@run_in_virtual_time
async def test_readings_of_the_first_round_serve_all_later_ones():
    exchange = LeasedExchange()
    rows, _ = await exchange.create_coordinator().list_descriptors(
        KEY_SPACE_START, 10_000, None, None, 5.0
    )
    assert len(rows) == len(exchange.keys)
    assert (
        exchange.get_quorum_flags() == [False] * 8 and len(exchange.get_clock_source_names()) == 1
    )


@run_in_virtual_time
async def test_lease_of_a_later_round_is_checked_against_the_readings_of_the_first():
    exchange = LeasedExchange()
    exchange.expired_names = exchange.get_names(7)
    await exchange.create_coordinator().list_descriptors(KEY_SPACE_START, 10_000, None, None, 5.0)
    assert exchange.get_quorum_flags() == [False] * 8 + [True]


@pytest.mark.parametrize("correct_name", ["local", "replica", "clock_source"])
@run_in_virtual_time
async def test_one_clock_past_the_deadline_turns_the_read_into_a_quorum_read(correct_name):
    exchange = LeasedExchange(range_count=1, clock_source_count=1)
    names = {
        "local": ["local"],
        "replica": exchange.get_names(0),
        "clock_source": ["clock-source-0"],
    }
    exchange.wall_times = dict.fromkeys(names[correct_name], exchange.deadline)
    await exchange.run_query()
    assert exchange.get_quorum_flags() == [False, True]
    assert get_elapsed_time() < 0.005


@run_in_virtual_time
async def test_peers_of_one_institution_give_one_reading():
    exchange = LeasedExchange(range_count=1)
    exchange.clock_sources = [
        replace(peer, institution=LOCAL.institution) for peer in exchange.clock_sources
    ]
    await exchange.run_query()
    [name] = exchange.get_clock_source_names()
    assert name in exchange.get_names(0)


@run_in_virtual_time
async def test_clock_sources_replace_withheld_readings():
    exchange = LeasedExchange(range_count=1)
    exchange.wall_times = dict.fromkeys(["local", *exchange.get_names(0)])
    await exchange.run_query()
    assert exchange.get_quorum_flags() == [False] and len(exchange.get_clock_source_names()) == 3


@pytest.mark.parametrize("fault", [REFUSED, SILENT])
@run_in_virtual_time
async def test_failed_clock_source_is_replaced_soon_and_not_asked_again(fault):
    exchange = LeasedExchange(range_count=1, clock_source_count=8)
    coordinator, vector = exchange.create_coordinator(), exchange.get_vector(0)
    exchange.coordinator = coordinator
    [first, *_] = coordinator.clock_sources.get_clock_sources(asyncio.get_running_loop().time())
    exchange.endpoint.faults[first.name] = fault
    for _ in range(3):
        await exchange.query(vector, 5, 5.0)
    assert exchange.get_clock_source_names().count(first.name) == 1
    assert exchange.get_quorum_flags() == [False] * 3 and get_elapsed_time() < 0.05


@run_in_virtual_time
async def test_reply_without_three_readings_is_not_used():
    exchange = LeasedExchange(range_count=1)
    names = itertools.chain(
        exchange.get_names(0), (peer.name for peer in exchange.clock_sources[1:])
    )
    exchange.wall_times = dict.fromkeys(names)
    await exchange.run_query()
    assert exchange.get_quorum_flags() == [False, True]


@run_in_virtual_time
async def test_lease_is_checked_although_the_record_names_no_lease_mode():
    exchange = LeasedExchange(range_count=1)
    exchange.update_group(0, lease_mode=LeaseMode.QUORUM)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    exchange.wall_times = {peer.name: NOW + 5 for peer in exchange.clock_sources}
    await exchange.run_query()
    assert exchange.get_quorum_flags() == [False, True]


@run_in_virtual_time
async def test_coordinator_with_quorum_reads_asks_for_no_lease_and_no_clock():
    exchange = LeasedExchange(range_count=1)
    await exchange.run_query(ReadPolicy(uses_quorum_reads=True))
    assert exchange.get_quorum_flags() == [True] and not exchange.get_clock_source_names()


@pytest.mark.parametrize("shared_host", ["local", "replica"])
@run_in_virtual_time
async def test_peers_on_one_host_give_one_reading(shared_host):
    exchange = LeasedExchange(range_count=1, clock_source_count=1)
    [record] = exchange.true_map.get_records()
    members = tuple(
        replace(member, peer=replace(member.peer, host="paused")) for member in record.members
    )
    exchange.update_group(record.group_id, members=members)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    host = LOCAL.host if shared_host == "local" else "paused"
    exchange.clock_sources = [replace(peer, host=host) for peer in exchange.clock_sources]
    await exchange.run_query()
    assert exchange.get_quorum_flags()[-1]


@run_in_virtual_time
async def test_read_polls_the_voters_instead_of_waiting_for_silent_clock_sources():
    exchange = LeasedExchange(range_count=1, clock_source_count=2)
    exchange.wall_times = dict.fromkeys(exchange.get_names(0))
    exchange.endpoint.faults.update({peer.name: SILENT for peer in exchange.clock_sources})
    exchange.coordinator = exchange.create_coordinator()
    answer = await exchange.query(exchange.get_vector(0), 5, 0.5)
    assert not answer.missing and exchange.get_quorum_flags() == [False, True]


@run_in_virtual_time
async def test_late_clock_source_is_replaced_by_one_of_another_institution():
    exchange = LeasedExchange(range_count=1, clock_source_count=20)
    *silent, distant = exchange.clock_sources
    exchange.clock_sources = [replace(peer, institution="silent") for peer in silent]
    exchange.clock_sources.append(replace(distant, region="east"))
    exchange.endpoint.faults.update({peer.name: SILENT for peer in silent})
    await exchange.run_query()
    assert exchange.get_clock_source_names()[1:] == [distant.name]


@run_in_virtual_time
async def test_readings_that_name_one_host_count_once_whatever_the_records_say():
    exchange = LeasedExchange(range_count=1)
    exchange._read_clock = lambda peer: ClockReading(peer.institution, NOW, "paused")
    await exchange.run_query()
    assert exchange.get_quorum_flags()[-1]
