import itertools

from topicring.balancing.spread import count_possible_groups, count_voter_slots
from topicring.model.ring import VOTER_COUNT, PeerInfo
from topicring.model.worker_names import build_worker_name


def build_peers(worker_counts):
    return [
        PeerInfo(build_worker_name(f"host-{index}", number), "", f"host-{index}", "")
        for index, worker_count in enumerate(worker_counts)
        for number in range(1, worker_count + 1)
    ]


def count_groups_greedily(worker_counts):
    counts, group_count = sorted(worker_counts, reverse=True), 0
    while len(counts) >= VOTER_COUNT and counts[VOTER_COUNT - 1]:
        counts = sorted((c - (i < VOTER_COUNT) for i, c in enumerate(counts)), reverse=True)
        group_count += 1
    return group_count


def test_possible_group_count_equals_that_of_a_greedy_assignment():
    for worker_counts in itertools.combinations_with_replacement((0, 1, 2, 3, 6, 20), 7):
        peers, expected = build_peers(worker_counts), count_groups_greedily(worker_counts)
        assert count_possible_groups(peers) == expected, worker_counts
        assert count_voter_slots(peers, expected) >= expected * VOTER_COUNT
        assert count_voter_slots(peers, expected + 1) < (expected + 1) * VOTER_COUNT
