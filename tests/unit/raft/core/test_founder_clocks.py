"""The clocks that a new group starts with detect a restored founder, and expire no other voter."""

import random

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.raft.group import Group
from topicring.membership.founding import ClockOffsets, Offer, choose_clock_offsets
from topicring.model.ring import MAX_CLOCK_DRIFT, Member

WALL_CLOCK_ERRORS = (-100.0, -30.0, -8.0, 0.0, 8.0, 30.0, 100.0)


def start_founder_clocks(group, rng):
    """Replace the harness's clocks by those of `create_group`, whose calls take up to 0.25 s."""
    offers = []
    for server in group.servers.values():
        offset = server.wall_time - group.now
        bounds = offset - rng.uniform(0, 0.25), offset + rng.uniform(0, 0.25)
        clock = ClockOffsets(server.wall_time - server.now, *bounds)
        offers.append(Offer(Member(server.id, server.peer, True), clock))
    offsets = choose_clock_offsets(offers)
    for server in group.servers.values():
        server.group_clock_offset = offsets.get(server.id)


def clear_founder_clocks(group, _):
    """As in release 0.6.0."""
    for server in group.servers.values():
        server.group_clock_offset = None


def run_founder_seed(seed, wrong_clock_error=0.0):
    """The snapshot is from before the first leader, which the lagging voters may never hear."""
    rng = random.Random(seed)
    options = {"get_institution": lambda _: "one", "max_drift": MAX_CLOCK_DRIFT}
    group = Group(5, seed=seed, delay=rng.uniform(0.001, 0.08), **options)
    group.has_memory_snapshots = True
    for server in group.servers.values():
        server.wall_clock_error = rng.uniform(-0.24, 0.24)
    group[5].wall_clock_error += wrong_clock_error
    start_founder_clocks(group, rng)
    restored = group[rng.randint(1, 3)]
    restored.start()
    resume_member = restored.take_memory_snapshot()
    end_time = group.now + rng.choice([15.0, rng.uniform(15, 28)])
    group.start().run_for(rng.choice([0, 3]))
    group.isolate_members(4, 5)
    group.run_for(8)
    group.commit_write()
    group.run_for(max(end_time - group.now, 0))
    for member_id in {1, 2, 3} - {restored.id}:
        group[member_id].crash()
    resume_member()
    group.heal_partitions()
    for _ in range(20):
        for server in group.running:
            server.request_read()
        group.run_for(1)


def test_restored_founder_forms_no_quorum():
    for seed in range(40):
        try:
            run_founder_seed(seed)
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise


@mark_open_bug("10.10: founders whose wall clocks differ have no group clock", match="stale")
def test_restored_founder_forms_no_quorum_beside_a_wrong_wall_clock():
    run_founder_seed(0, wrong_clock_error=30.0)


def step_wall_clocks(group, rng):
    """Give one error to some clocks, or a different one to each, or correct all."""
    servers, error = list(group.servers.values()), rng.choice(WALL_CLOCK_ERRORS)
    has_one_error = rng.random() < 0.7
    if rng.random() < 0.3:
        for server in servers:
            server.wall_clock_error = 0.0
    for server in rng.sample(servers, rng.choice([0, 0, 0, 1, 1, 2, 3, 4, 5, 5])):
        server.wall_clock_error = error if has_one_error else rng.choice(WALL_CLOCK_ERRORS)


def survives_majority_reboot(seed, start_clocks, step_clocks=step_wall_clocks, started_count=5):
    """Return whether two rebooted voters elect a leader with the two that were only stopped."""
    rng = random.Random(seed)
    group = Group(5, seed=seed, get_institution=lambda _: "one").trust_disks()
    servers = rng.sample(list(group.servers.values()), 5)
    rebooted, stopped = servers[:3], servers[3:]
    step_clocks(group, rng)
    start_clocks(group, random.Random(seed))
    for server in servers[:started_count]:
        server.start()
    group.run_until(lambda: group.leader)
    group.commit_write()
    step_clocks(group, rng)
    for server in servers:
        server.crash()
    for server in rebooted:
        server.start(has_watermark=False)
    group.run_until(lambda: group.leader, timeout=60)
    group.commit_write()
    group.run_for(1)
    rebooted[0].crash()
    for server in stopped:
        server.start()
    group.run_for(5)
    return group.run_for(20, lambda: group.leader)


def test_founder_clocks_add_no_outage_with_slow_fast_or_stepping_wall_clocks():
    seeds = [seed for seed in range(60) if survives_majority_reboot(seed, clear_founder_clocks)]
    assert len(seeds) > 20
    assert not [seed for seed in seeds if not survives_majority_reboot(seed, start_founder_clocks)]


@mark_open_bug("10.381: a rebooted leader restarts the group clock at its wall time")
@pytest.mark.parametrize("started_count", [3, 5])
def test_group_survives_majority_reboot_after_its_wall_clocks_were_corrected(started_count):
    """Release 0.6.0 survives it if the stopped voters have never heard a leader."""
    errors = iter([-30.0, 0.0])

    def step_all_clocks(group, _):
        error = next(errors)
        for server in group.servers.values():
            server.wall_clock_error = error

    assert survives_majority_reboot(0, start_founder_clocks, step_all_clocks, started_count), (
        "open bug"
    )
