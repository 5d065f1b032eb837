"""Random clock faults and delays try to hide a restored voter, beside voters that lack a write."""

import random

import pytest

from tests.support.raft.group import Group
from topicring.model.ring import MAX_CLOCK_DRIFT

MAX_DELAY = 12.0


def run_seed(seed):
    rng = random.Random(seed)
    options = {"get_institution": lambda _: "one", "max_drift": MAX_CLOCK_DRIFT}
    group = Group(5, seed=seed, delay=rng.uniform(0.001, 0.08), **options).start()
    group.has_memory_snapshots = True
    group.run_for(10)
    group.run_until(lambda: all(server.is_idle for server in group.running))
    restored = group[rng.randint(1, 3)]
    holders = [server for server in group.running[:3] if server is not restored]
    resume_member = restored.take_memory_snapshot()
    age = rng.choice([15.0, rng.uniform(15, 28)])
    end_time = group.now + age

    # Of the voters that meet the restored one, one keeps a correct clock.
    slow_servers = rng.sample([*holders, group[4]], rng.randint(0, 2))
    step = rng.uniform(0.0, 0.04)
    for _ in range(rng.randint(0, 120)):
        for server in slow_servers:
            server.step_clock(-step)
        group.run_for(0.1)
    group.isolate_members(4, 5)
    group.commit_write()
    if group[4] in slow_servers:
        group[4].stop_clock(rng.uniform(0, max(end_time - group.now, 0)))

    delay_probability = rng.choice([0.0, 0.1, 0.5])

    def get_delays(*_):
        is_duplicated = rng.random() < delay_probability
        return [group.delay, *[rng.uniform(0, MAX_DELAY)] * is_duplicated]

    group.get_delays = get_delays
    group.run_for(max(end_time - group.now, 0))
    for server in holders:
        server.crash()
    resume_member()
    group.run_for(rng.uniform(0, 2))
    group.heal_partitions()
    for _ in range(12):
        if rng.random() < 0.15:
            rng.choice(group.running).paused_until = group.now + rng.uniform(0, MAX_DELAY)
        for server in group.running:
            if server.paused_until <= group.now:
                server.request_read()  # The checker fails if one is confirmed.
        group.run_for(1)
    group.run_for(MAX_DELAY)  # It also fails if a leader lacks the write.


@pytest.mark.parametrize("first_seed", range(0, 120, 40))
def test_restored_voter_forms_no_quorum_despite_slow_clocks_and_delays(first_seed):
    for seed in range(first_seed, first_seed + 40):
        try:
            run_seed(seed)
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise
