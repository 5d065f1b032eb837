"""The best rows of a search: a max-heap by (distance, key), across all segments."""

from topicring.curve.jit import compile_kernel
from topicring.index.keys import compare_keys
from topicring.index.search.state import SearchState


@compile_kernel()
def precedes_hit(state: SearchState, distance: float, segment: int, row: int, index: int) -> bool:
    """Return whether a row sorts before `state.hits[index]`."""
    hit = state.hits[index]
    if distance != hit.distance:
        return bool(distance < hit.distance)
    if segment == hit.segment:  # Row order is key order.
        return bool(row < hit.row)
    keys, other_keys = state.segments[segment].keys, state.segments[hit.segment].keys
    return compare_keys(keys, row, other_keys, hit.row) < 0


@compile_kernel()
def can_improve(state: SearchState, distance: float, segment: int, row: int) -> bool:
    """Return whether a row at `distance` would enter the hits, were it after the cursor."""
    if distance != state.radius or state.hit_count < len(state.hits):
        return distance <= state.radius
    return precedes_hit(state, distance, segment, row, row - row)


@compile_kernel()
def offer_row(state: SearchState, distance: float, segment: int, row: int) -> None:
    """Add a live row to the hits if it is after the cursor, and among the best so far."""
    if distance < state.after_distance or not can_improve(state, distance, segment, row):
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
        while index and not precedes_hit(state, distance, segment, row, (index - 1) // 2):
            hits[index] = hits[(index - 1) // 2]
            index = (index - 1) // 2
        hits[index].distance, hits[index].segment, hits[index].row = distance, segment, row
    if state.hit_count == len(hits):
        state.radius = hits[0].distance


@compile_kernel()
def _replace_root(state: SearchState, size: int, distance: float, segment: int, row: int) -> None:
    hits, index = state.hits, 0
    while 2 * index + 1 < size:
        child = 2 * index + 1
        left = hits[child]
        if child + 1 < size:
            child += precedes_hit(state, left.distance, left.segment, left.row, child + 1)
        if not precedes_hit(state, distance, segment, row, child):
            break
        hits[index] = hits[child]
        index = child
    hits[index].distance, hits[index].segment, hits[index].row = distance, segment, row


@compile_kernel()
def sort_hits(state: SearchState) -> None:
    hits = state.hits
    for last in range(state.hit_count - 1, 0, -1):
        distance, segment, row = (
            hits[last].distance,
            hits[last].segment,
            hits[last].row,
        )
        hits[last] = hits[0]
        _replace_root(state, last, distance, segment, row)
