"""Leader crashes in a group that spans four regions.

python -m tests.support.raft.failover CRASH_COUNT
"""

import itertools
import statistics
import sys
from collections import defaultdict
from typing import NamedTuple

from tests.support.raft.group import Group

ROUND_TRIPS = (
    (0.02, 0.08, 0.12, 0.16),
    (0.08, 0.02, 0.16, 0.12),
    (0.12, 0.16, 0.02, 0.08),
    (0.16, 0.12, 0.08, 0.02),
)
JITTER = 0.005
SYNC_DELAY = 0.005


class Failover(NamedTuple):
    lease_margin: float  # The least remaining lease of a survivor; negative after a gap.
    write_stall: float
    term_count: int


def start_regional_group(seed):
    group = Group(5, 3, seed)
    voter_regions = [0, 1, 2, 3, group.rng.randrange(4)]
    group.rng.shuffle(voter_regions)
    regions = dict(enumerate(voter_regions + group.rng.sample(range(4), 3), start=1))
    arrival_times = defaultdict(float)  # A link delivers in order.

    def get_delays(sender_id, receiver_id, _):
        round_trip = ROUND_TRIPS[regions[sender_id]][regions[receiver_id]]
        arrival_time = group.now + (round_trip + group.rng.uniform(0, JITTER)) / 2
        link = sender_id, receiver_id
        arrival_times[link] = max(arrival_times[link] + 1e-6, arrival_time)
        return [arrival_times[link] - group.now]

    group.get_delays = get_delays
    for server in group.servers.values():
        server.sync_delay = SYNC_DELAY
    return group.start()


def crash_leader(seed, write_rate, crashed_voter_count):
    group = start_regional_group(seed)
    crash_time = group.now + 4 + group.rng.random()
    while write_rate and group.now + (gap := group.rng.expovariate(write_rate)) < crash_time:
        group.run_for(gap)
        group[1].propose(is_routine=True)
    group.run_for(crash_time - group.now)
    term = group[1].local.term
    for member_id in [1, *group.rng.sample(range(2, 6), crashed_voter_count - 1)]:
        group[member_id].crash()

    expiries = {server: server.local.lease.expiry for server in group.running}
    margins = {}

    def has_renewed_all_leases():
        for server, expiry in expiries.items():
            expiries[server] = server.local.lease.expiry
            if expiries[server] > expiry and server.local.term > term:
                margins.setdefault(server, expiry - server.now)
        return len(margins) == len(expiries)

    group.run_until(has_renewed_all_leases)
    group.run_until(lambda: group.leader)
    group.commit_write()
    return Failover(min(margins.values()), group.now - crash_time, group.leader.local.term - term)


def main(crash_count):
    for write_rate, crashed_voter_count in itertools.product((0, 5), (1, 2)):
        runs = [crash_leader(seed, write_rate, crashed_voter_count) for seed in range(crash_count)]
        margins, stalls, term_counts = zip(*runs, strict=True)
        print(
            f"{write_rate=} {crashed_voter_count=}: "
            f"{sum(margin < 0 for margin in margins)} lease gaps, "
            f"{sum(count > 1 for count in term_counts)} repeated elections; "
            f"lease margin {statistics.median(margins):.2f} s median, {min(margins):.2f} s least; "
            f"write stall {statistics.median(stalls):.2f} s median, {max(stalls):.2f} s most"
        )


if __name__ == "__main__":
    main(int(sys.argv[1]))
