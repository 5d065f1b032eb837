"""The best rows of a search: a max-heap by (distance, key), across all segments.

Each call that takes the state updates atomic reference counts, so only a tie makes one.
"""

from topicring.curve.jit import compile_kernel
from topicring.index.keys import compare_keys
from topicring.index.search.state import SearchState


@compile_kernel()
def _wins_tie(state: SearchState, segment: int, row: int, index: int) -> bool:
    """Return whether a row has a lower key than `state.hits[index]`."""
    hit = state.hits[index]
    if segment == hit.segment:  # Row order is key order.
        return bool(row < hit.row)
    keys, other_keys = state.segments[segment].keys, state.segments[hit.segment].keys
    return compare_keys(keys, row, other_keys, hit.row) < 0


@compile_kernel()
def can_improve(state: SearchState, distance: float, segment: int, row: int) -> bool:
    """Return whether a row at `distance` would enter the hits, were it after the cursor."""
    if distance != state.radius or state.hit_count < len(state.hits):
        return distance <= state.radius
    return _wins_tie(state, segment, row, row - row)


@compile_kernel()
def offer_row(state: SearchState, distance: float, segment: int, row: int) -> None:
    """Add a live row to the hits if it is after the cursor, and among the best so far."""
    if distance < state.after_distance or (
        distance >= state.radius and not can_improve(state, distance, segment, row)
    ):
        return
    if distance == state.after_distance and (
        compare_keys(state.segments[segment].keys, row, state.after_key, row - row) <= 0
    ):
        return
    hits, index = state.hits, state.hit_count
    if index == len(hits):
        _replace_root(state, index, distance, segment, row)
    else:
        state.hit_count += 1
        while index:
            parent = (index - 1) // 2
            other = hits[parent].distance
            if distance < other or (distance == other and _wins_tie(state, segment, row, parent)):
                break
            hits[index], index = hits[parent], parent
        hits[index].distance, hits[index].segment, hits[index].row = distance, segment, row
    if state.hit_count == len(hits):
        state.radius = hits[0].distance


@compile_kernel()
def _replace_root(state: SearchState, size: int, distance: float, segment: int, row: int) -> None:
    hits, index = state.hits, 0
    while 2 * index + 1 < size:
        child = 2 * index + 1
        if child + 1 < size:
            left, right = hits[child].distance, hits[child + 1].distance
            if left == right:
                child += _wins_tie(state, hits[child].segment, hits[child].row, child + 1)
            else:
                child += left < right
        other = hits[child].distance
        if distance > other or (distance == other and not _wins_tie(state, segment, row, child)):
            break
        hits[index], index = hits[child], child
    hits[index].distance, hits[index].segment, hits[index].row = distance, segment, row


@compile_kernel()
def sort_hits(state: SearchState) -> None:
    hits = state.hits
    for last in range(state.hit_count - 1, 0, -1):
        distance, segment, row = hits[last].distance, hits[last].segment, hits[last].row
        hits[last] = hits[0]
        _replace_root(state, last, distance, segment, row)
