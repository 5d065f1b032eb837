from types import SimpleNamespace as Fields

import pytest

from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import PeerInfo
from topicring.recovery.settlement import is_lossless
from topicring.recovery.survey import Survey

PEERS = [PeerInfo(name, name, name, "") for name in "abc"]


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({}, True),
        ({"unreachable": PEERS[:2]}, True),
        ({"unreachable": PEERS}, False),
        ({"unreachable": PEERS, "lost": PEERS}, True),
        ({"unreachable": PEERS, "lost": PEERS, "mapped": PEERS}, False),
        ({"is_fenced": False}, False),
        ({"emptied": [KEY_SPACE]}, False),
        ({"generation": 200}, False),
    ],
)
def test_only_fenced_groups_are_recovered_without_an_operator(change, expected):
    defaults = {"unreachable": [], "lost": [], "mapped": [], "emptied": []}
    case = Fields(**defaults | {"is_fenced": True, "generation": 1} | change)
    winner = Fields(generation=200, peers=case.lost)
    member = Fields(identity=Fields(group_id=1), is_fenced=case.is_fenced)
    groups = [Fields(id=1, is_live=False)]
    survey = Survey({"d": Fields(member=member)}, case.unreachable, groups, [winner])
    members = [Fields(peer=peer) for peer in case.mapped]
    record = Fields(group_id=1, generation=case.generation, members=members)
    plan = Fields(
        assignments=[Fields(list_new_intervals=lambda: [KEY_SPACE], emptied=case.emptied)]
    )
    assert is_lossless(winner, Fields(get_records=lambda *_: [record]), survey, plan) == expected
