"""Rings of unequal peers whose members must stop moving, in the ring model."""

from msgspec.structs import replace

from tests.support.balancing.model_group import ROW_BYTES
from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import RingModel
from topicring.model.capacity import encode_capacity
from topicring.model.worker_names import build_worker_name

FOUNDER_HOSTS = "h11", "h3", "h1", "h9", "h9"
JOINERS = [  # The host, the region, the institution, and the capacity in rows.
    ("h11", "r0", "i1", 411_000),
    ("h14", "r1", "i1", 46_000),
    ("h0", "r0", "i2", 234_000),
    ("h7", "r0", "i1", 20_000),
    ("h2", "r1", "i0", 214_000),
    ("h5", "r0", "i0", 33_000),
    ("h6", "r1", "i2", 93_000),
    ("h1", "r0", "i2", 34_000),
    ("h12", "r1", "i1", 340_000),
    ("h6", "r0", "i2", 204_000),
]
# The region, the capacity in rows, and whether the credential avoids voting.
JOINING_HOSTS = [
    ("r1", 20_000, True),
    ("r2", 1_680_000, False),
    ("r3", 40_000, True),
    ("r0", 1_150_000, False),
]
WORKER_CAPACITIES = [  # Of the further workers of the 5 founders, and then of JOINING_HOSTS.
    [],
    [30_000],
    [350_000],
    [1_000_000, 30_000, 770_000],
    [30_000, 1_710_000],
    [730_000],
    [],
    [1_140_000, 970_000, 90_000],
    [60_000, 40_000],
]


def test_learner_is_not_sent_repeatedly_to_a_range_that_it_cannot_hold():
    founders = {"founder_capacity": 105_000, "founder_hosts": FOUNDER_HOSTS}
    model = RingModel(ModelWorkload(), seed=173, slowdown=0.3, **founders)
    for joiner in JOINERS:
        model.add_peers(1, *joiner)
    model.run_until_stable()
    model.workload.start_growth(model.now, 2000, 181_809, duration=60)
    model.run_for(400)
    assert not model.workload.is_loading(model.now)
    model.action_counts.clear()
    model.run_for(200)
    assert not model.action_counts["Donate"]


def test_regrouping_merge_is_not_repeated():
    hosts = [f"host{index}" for index in range(5)]
    model = RingModel(ModelWorkload(), slowdown=0.3, founder_capacity=2e6, founder_hosts=hosts)
    peers = [member.peer for member in model.ranges[0].members]
    for index, (region, capacity, avoids_voting) in enumerate(JOINING_HOSTS, len(hosts)):
        peer = model._create_peer(f"host{index}", region, "", capacity)
        peers.append(replace(peer, avoids_voting=avoids_voting))
        model._start_join(peers[-1], 0.5, is_new=True)
    for peer, capacities in zip(peers, WORKER_CAPACITIES, strict=True):
        for number, capacity in enumerate(capacities, 2):
            name, level = (
                build_worker_name(peer.name, number),
                encode_capacity(capacity * ROW_BYTES),
            )
            worker = replace(peer, name=name, memory_level=level, disk_level=level)
            model._start_join(worker, 0.5, is_new=True)
    model.run_until_stable()
    model.workload.start_growth(model.now, 2000, 30_000, duration=40)
    model.run_for(350)
    model.action_counts.clear()
    model.run_for(200)
    assert not model.action_counts["ReleaseMembers"]
