"""After a restart, a range without a leader has applied only its last checkpoint."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.script import run_script
from topicring.cli.revoke import _check_map
from topicring.model.errors import UnavailableError
from topicring.server.views import describe_ring
from topicring.trust.revocation import RevocationList


def run_after_restart(check_peers, has_missed_change=False):
    """A voter leaves, all peers stop, and one peer of each group returns."""

    async def restart_peers(controller):
        group_id, other_id = controller.get_group_ids()
        member, former, *_ = controller.get_voters(group_id)
        outsider = controller.get_voters(other_id)[0]
        if has_missed_change:
            member = controller.get_voters(group_id)[-1]
            member.kill()
        await former.leave()
        await asyncio.sleep(2)
        nodes = [node for node in controller.exchange.nodes.values() if node.peer]
        for node in nodes:
            node.kill()
        for node in (member, outsider):
            node.start()
        await asyncio.sleep(35)
        check_peers(member.peer, outsider.peer, former.name)
        for node in nodes:
            if node not in (member, outsider):
                node.start()

    run_script(restart_peers, (6 + has_missed_change, 5))


def list_voters(peer):
    return [name for ring_range in describe_ring(peer).ranges for name in ring_range.voters]


def test_member_names_the_voters_of_its_log():
    def check_peers(member, _, former_name):
        assert former_name not in list_voters(member)

    run_after_restart(check_peers)


def test_revocation_trusts_no_record_without_a_leader():
    def check_peers(member, *_):
        records = member.gossip.range_map.get_records()
        session = SimpleNamespace(records=records, find_map_problem=lambda: None)
        with pytest.raises(UnavailableError, match="no leader"):
            _check_map(session, RevocationList(peer_names=frozenset(["p5"])))

    run_after_restart(check_peers)


@mark_open_bug("gossip carries only applied configurations")
def test_peer_of_another_group_names_the_current_voters():
    def check_peers(_, outsider, former_name):
        assert former_name not in list_voters(outsider), "open bug"

    run_after_restart(check_peers)


@mark_open_bug("no running peer knows of the change")
def test_member_that_missed_the_change_names_the_current_voters():
    listed = []

    def check_peers(member, _, former_name):
        listed.append(former_name in list_voters(member))

    run_after_restart(check_peers, has_missed_change=True)
    assert listed == [False], "open bug"
