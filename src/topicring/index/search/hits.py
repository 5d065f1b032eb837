"""The best rows of a search: a max-heap by (distance, key), across all segments."""

from topicring.curve.jit import compile_borrowing_kernel, compile_kernel
from topicring.index.keys import compare_keys
from topicring.index.search.state import Search, SearchState


@compile_kernel()
def _wins_tie(state: SearchState, segment: int, row: int, index: int) -> bool:
    """Return whether a row has a lower key than `state.hits[index]`."""
    hit = state.hits[index]
    if segment == hit.segment:  # Row order is key order.
        return bool(row < hit.row)
    keys, other_keys = state.segments[segment].keys, state.segments[hit.segment].keys
    return compare_keys(keys, row, other_keys, hit.row) < 0


@compile_kernel()
def _follows_cursor(state: SearchState, segment: int, row: int) -> bool:
    return compare_keys(state.segments[segment].keys, row, state.after_key, row - row) > 0


@compile_borrowing_kernel()
def can_improve(search: Search, distance: float, segment: int, row: int) -> bool:
    """Return whether a row at `distance` would enter the hits, were it after the cursor."""
    scratch = search.scratch
    if distance != scratch.radius or scratch.hit_count < len(search.hits):
        return bool(distance <= scratch.radius)
    return _wins_tie(search.state, segment, row, row - row)


@compile_borrowing_kernel()
def offer_row(search: Search, distance: float, segment: int, row: int) -> None:
    """Add a live row to the hits if it is after the cursor, and among the best so far."""
    scratch = search.scratch
    if distance < scratch.after_distance or (
        distance >= scratch.radius and not can_improve(search, distance, segment, row)
    ):
        return
    if distance == scratch.after_distance and not _follows_cursor(search.state, segment, row):
        return
    hits, index = search.hits, scratch.hit_count
    if index == len(hits):
        _replace_root(search, index, distance, segment, row)
    else:
        scratch.hit_count += 1
        while index:
            parent = (index - 1) // 2
            other = hits[parent].distance
            if distance < other or (
                distance == other and _wins_tie(search.state, segment, row, parent)
            ):
                break
            hits[index], index = hits[parent], parent
        hits[index].distance, hits[index].segment, hits[index].row = distance, segment, row
    if scratch.hit_count == len(hits):
        scratch.radius = hits[0].distance


@compile_borrowing_kernel()
def _replace_root(search: Search, size: int, distance: float, segment: int, row: int) -> None:
    hits, index = search.hits, 0
    while 2 * index + 1 < size:
        child = 2 * index + 1
        if child + 1 < size:
            left, right = hits[child].distance, hits[child + 1].distance
            if left == right:
                child += _wins_tie(search.state, hits[child].segment, hits[child].row, child + 1)
            else:
                child += left < right
        other = hits[child].distance
        if distance > other or (
            distance == other and not _wins_tie(search.state, segment, row, child)
        ):
            break
        hits[index], index = hits[child], child
    hits[index].distance, hits[index].segment, hits[index].row = distance, segment, row


@compile_borrowing_kernel()
def sort_hits(search: Search) -> None:
    hits = search.hits
    for last in range(search.scratch.hit_count - 1, 0, -1):
        distance, segment, row = hits[last].distance, hits[last].segment, hits[last].row
        hits[last] = hits[0]
        _replace_root(search, last, distance, segment, row)
