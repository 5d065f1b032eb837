import itertools

from hypothesis import given, settings
from hypothesis import strategies as st

from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet

intervals = st.sets(st.integers(0, 12), min_size=2, max_size=2).map(
    lambda edges: Interval(min(edges).to_bytes(48), max(edges).to_bytes(48))
)


def list_keys(parts):
    spans = (range(int.from_bytes(part.start), int.from_bytes(part.end)) for part in parts)
    return list(itertools.chain.from_iterable(spans))


@settings(max_examples=300)
@given(st.lists(intervals, max_size=5), intervals)
def test_interval_set_matches_a_set_of_keys(added, requested):
    interval_set, expected = IntervalSet(added), set(list_keys(added))
    assert list_keys(interval_set) == sorted(expected)
    assert all(low.end < high.start for low, high in itertools.pairwise(interval_set))
    expected_gaps = sorted(set(list_keys([requested])) - expected)
    assert list_keys(interval_set.find_gaps(requested)) == expected_gaps
