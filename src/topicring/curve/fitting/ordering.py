"""Orders of cells in which those that a query needs together are near each other.

`links` is a symmetric matrix of how often two cells are needed together.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import Floats

_CANDIDATE_VECTOR_COUNT = 6
_MAX_IMBALANCE = 0.35

Order = NDArray[np.intp]


def order_spectrally(links: Floats, sizes: Floats) -> Order:
    """Bisect recursively, each time at the cut with the fewest links for its balance."""
    order, spans = np.arange(len(sizes)), [(0, len(sizes))]
    # The constants keep unlinked and empty cells from deciding a cut.
    links, sizes = links + 1e-4 * links.mean() + 1e-12, sizes + 1.0
    while spans:
        start, stop = spans.pop()
        if stop - start > 2:
            cells = order[start:stop]
            part_order, lower_count = _bisect_cells(links[np.ix_(cells, cells)], sizes[cells])
            cells[:] = cells[part_order]
            spans += (start, start + lower_count), (start + lower_count, stop)
    return order


def improve_order(links: Floats, order: Order) -> Order:
    """Swap cells while that helps a ring whose ranges have two, four or more cells each."""
    order, positions = order.copy(), np.arange(len(order))
    affinities = 0.5 ** np.sqrt(np.abs(positions - positions[:, None]))
    for block_size, weight in ((2, 1.0), (4, 0.5), (8, 0.25)):
        if len(order) % block_size == 0:
            affinities += weight * (positions // block_size == positions[:, None] // block_size)
    links = links - np.diag(links.diagonal())
    np.fill_diagonal(affinities, 0)
    for _ in range(4 * len(order)):
        ordered = links[np.ix_(order, order)]
        values = ordered @ affinities  # Of each cell at each position.
        changes = values - values.diagonal()[:, None] + ordered * affinities
        gains = changes + changes.T
        first, second = divmod(int(gains.argmax()), len(order))
        if gains[first, second] <= 1e-9 * values.max():
            break
        order[[first, second]] = order[[second, first]]
    return order


def _bisect_cells(links: Floats, sizes: Floats) -> tuple[Order, int]:
    """Return the order along the best of the first eigenvectors, and the cells below its cut."""
    scales, cuts = sizes[:, None] ** -0.5, []
    laplacian = (np.diag(links.sum(axis=1)) - links) * scales * scales.T
    vectors = np.linalg.eigh(laplacian).eigenvectors[:, 1 : 1 + _CANDIDATE_VECTOR_COUNT]
    for heights in (vectors * scales).T:
        order = heights.argsort()
        ordered = links[np.ix_(order, order)]
        crossings = np.cumsum(np.triu(ordered, 1).sum(axis=1) - np.tril(ordered, -1).sum(axis=1))
        shares = np.cumsum(sizes[order])[:-1] / sizes.sum()
        costs = crossings[:-1] / (shares * (1 - shares))
        imbalances = np.maximum(np.abs(shares - 0.5), _MAX_IMBALANCE)
        index = np.lexsort((costs, imbalances))[0]
        cuts.append(((imbalances[index], costs[index]), order, int(index) + 1))
    return min(cuts, key=lambda cut: cut[0])[1:]
