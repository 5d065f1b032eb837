"""A search of wide vectors, whose rows are frozen and which any thread may run."""

import sys
from collections.abc import Sequence

from topicring.index.columns import ColumnsList
from topicring.index.hits import NO_HITS, PendingHits, encode_hits
from topicring.index.search.wide_searcher import WideSearch
from topicring.index.segment import Segment
from topicring.model.stepwise import Steps, finish_steps
from topicring.protocol.replica_messages import HITS_DECODER, RawHit

# More searches in a pass would save little, and delay the first.
MAX_PASS_SEARCHES = 32


class PendingSearch:
    """Its steps block, and may raise `CorruptDataError`. It is unusable after any error."""

    def __init__(self, search: WideSearch, segments: list[Segment], columns: ColumnsList) -> None:
        self.search = search
        self.encoded_hits: bytes | None = None  # Set by the last step.
        self._segments, self._columns = segments, columns
        self._steps = search.iterate_steps()

    def load(self) -> list[RawHit]:
        return HITS_DECODER.decode(finish_steps(self.iterate_steps()))

    def iterate_steps(self) -> Steps[bytes]:
        """Run the remaining steps, and return the encoded hits."""
        while self.encoded_hits is None:
            self.run_step()
            yield
        return self.encoded_hits

    def run_step(self) -> None:
        try:
            next(self._steps)
        except StopIteration:
            self.encoded_hits = self._read_hits()

    def _read_hits(self) -> bytes:
        if (rows := self.search.encode_hits()) is None:
            return NO_HITS
        encoded, gaps = encode_hits(self._columns, rows, sys.maxsize)
        if not gaps:
            return encoded
        hits = PendingHits(self._segments, encoded, gaps)
        hits.load_payloads()
        return bytes(hits.encoded)


def iterate_pass(searches: Sequence[PendingSearch]) -> Steps[None]:
    """Run a step of each of `searches` in turn, until it has its hits or turns out to be costly."""
    while searches:
        for pending in searches:
            pending.run_step()
            yield
        searches = [s for s in searches if s.encoded_hits is None and not s.search.is_costly]


def iterate_searches(searches: Sequence[PendingSearch]) -> Steps[list[bytes]]:
    """Return the encoded hits of each of `searches`, which share one pass."""
    yield from iterate_pass(searches)
    results = []
    for pending in searches:
        results.append((yield from pending.iterate_steps()))
    return results
