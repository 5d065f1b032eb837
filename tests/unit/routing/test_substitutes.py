import collections
import random
from types import SimpleNamespace

from msgspec.structs import replace

from tests.support.builders import build_interval
from tests.support.range_records import build_record
from topicring.gossip.range_map import RangeMap
from topicring.routing.substitutes import CallerTable
from topicring.routing.topology import Topology


def build_ring(group_count, region_counts):
    rng = random.Random(0)
    return [
        replace(build_record(rng, region_counts), interval=build_interval(i, i + 1, group_count))
        for i in range(group_count)
    ]


def assign_roles(record, substitutes, further_readers=()):
    standby = [m for m in record.members if m not in (*substitutes, *further_readers)]
    load = replace(
        record.load,
        standby_ids=tuple(member.id for member in standby),
        substitute_ids=tuple(member.id for member in substitutes),
    )
    return replace(record, load=load)


def list_partners(record, others):
    """Return the linked members of `record` for each member of `others`."""
    range_map, partners = RangeMap(), {}
    for other in (record, *others):
        range_map.merge_record(other)
    for other in others:
        gossip = SimpleNamespace(
            range_map=range_map, local_group_id=other.group_id, is_gateway=False
        )
        for member in other.members:
            topology = Topology(SimpleNamespace(local=member.peer), gossip, None)
            partners[member.peer] = topology.get_paths(record).linked
    return partners


def list_links(record, others):
    partners = list_partners(record, others)
    return {(peer, member.peer) for peer, members in partners.items() for member in members}


def test_every_peer_prefers_two_readers_of_its_region_and_spreads_its_calls():
    record, *others = build_ring(30, [10, 10])
    substitutes = record.members[:3] + record.members[10:13]
    assert len({member.peer.host for member in substitutes}) >= 5
    partners = list_partners(assign_roles(record, substitutes), others)
    for peer, (first, second, *_) in partners.items():
        assert first in substitutes and second in substitutes
        assert first.peer.region == second.peer.region == peer.region
    separate_count = sum(a.peer.host != b.peer.host for a, b, *_ in partners.values())
    assert separate_count >= 0.95 * len(partners)
    counts = collections.Counter(members[0] for members in partners.values())
    assert max(counts.values()) <= 1.3 * len(partners) / len(substitutes)


def test_further_reader_takes_its_share_of_the_calls_without_a_new_link():
    record, *others = build_ring(30, [20])
    substitutes, reader = record.members[:5], record.members[10]
    before, after = (assign_roles(record, substitutes, readers) for readers in ([], [reader]))
    assert list_links(before, others) == list_links(after, others)
    assert list_links(before, others) == list_links(
        assign_roles(record, substitutes, record.members), others
    )
    partners = list_partners(after, others)
    assert sum(members[0] == reader for members in partners.values()) >= 0.09 * len(partners)


def test_replacement_of_a_substitute_moves_little_more_than_its_links():
    record, *others = build_ring(30, [20])
    substitutes = list(record.members[:5])
    links = list_links(assign_roles(record, substitutes), others)
    assert links > list_links(record, others)  # Peers of release 0.6.0 expect the paired links.
    old, substitutes[2] = substitutes[2], record.members[10]
    new_links = list_links(assign_roles(record, substitutes), others) - links
    assert len(new_links) <= 1.1 * sum(partner == old.peer for _, partner in links)


def test_substitute_keeps_the_link_of_each_of_its_callers():
    record, *others = build_ring(20, [10, 10])
    others[0] = replace(build_record(random.Random(1), [0, 0, 5]), interval=others[0].interval)
    paired_links, tables = list_links(record, others), {}
    for start in (0, 1):
        substitutes = record.members[start : start + 3] + record.members[10:12]
        record = assign_roles(record, substitutes)
        links = list_links(record, others) - paired_links
        for member in record.members:
            table = tables.setdefault(member, CallerTable(member.peer.name))
            table.update_groups(record, others)
            for other in others:
                table.add_group(other)
            callers = {peer.name for peer, partner in links if partner == member.peer}
            assert callers.issubset(table.list_names())
            assert bool(table.list_names()) == (member in substitutes)
