"""The delta encoding of records, and the choice of changes to announce."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.builders import build_interval, build_member, build_record
from topicring.curve.interval import KEY_SPACE
from topicring.gossip.changes import is_significant_change
from topicring.model.impairment import Impairment
from topicring.model.ring import HandoffSummary
from topicring.protocol.gossip_messages import Update, decode_update, encode_update

RECORD = build_record(1, KEY_SPACE, member_count=20, descriptor_count=100_000, query_rate=200.0)


def build_successor(record, rng):
    *others, last = rng.sample(record.members, len(record.members))
    changed = rng.choice(
        [
            build_member(rng.randrange(1 << 62)),
            replace(last, is_voter=not last.is_voter),
            replace(last, peer=replace(last.peer, address=f"moved:{rng.randrange(9999)}")),
        ]
    )
    changes = rng.choice(
        [
            {"generation": record.generation + 1, "interval": build_interval(rng.randrange(9), 9)},
            {"configuration_index": record.configuration_index + 1, "members": (*others, changed)},
            {"load": replace(record.load, query_rate=rng.random())},
        ]
    )
    return replace(record, sequence=record.sequence + 1, **changes)


@pytest.mark.parametrize("seed", range(10))
def test_update_decodes_to_the_exact_record_or_not_at_all(seed):
    rng = random.Random(seed)
    history = [RECORD]
    for _ in range(12):
        history.append(build_successor(history[-1], rng))
    record, bases = history[-1], [None, *history]
    for sender_base in bases:
        data = msgspec.msgpack.encode(encode_update(record, sender_base))
        update = msgspec.msgpack.decode(data, type=Update)
        assert decode_update(update, sender_base) == record
        assert all(decode_update(update, base) in (record, None) for base in bases)


def test_load_update_carries_no_interval_or_members():
    update = encode_update(replace(RECORD, sequence=2), RECORD)
    assert len(msgspec.msgpack.encode(update)) < 64


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"descriptor_count": 101_000, "query_rate": 240.0, "write_rate": 5.0}, False),
        ({"descriptor_count": 105_000}, True),
        ({"query_rate": 400.0}, True),
        ({"query_rate": 0.0}, True),
        ({"write_rate": 50.0}, True),
        ({"unreachable_ids": (101,)}, True),
        ({"impairments": ((101, Impairment.SLOW_DISK),)}, True),
        ({"handoff": HandoffSummary("source", 2, KEY_SPACE)}, True),
    ],
)
def test_significance_of_a_load_change(changes, expected):
    changed = replace(RECORD, sequence=2, load=replace(RECORD.load, **changes))
    assert is_significant_change(RECORD, changed) == expected
