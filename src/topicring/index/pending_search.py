"""A search of wide vectors, whose rows are frozen and which any thread may run."""

from collections.abc import Sequence
from typing import NamedTuple

from topicring.index.columns import ColumnsList
from topicring.index.hits import NO_HITS, PendingHits, encode_hits
from topicring.index.search.wide_searcher import WideSearch, run_pass
from topicring.index.segment import Segment
from topicring.protocol.replica_messages import HITS_DECODER, RawHit

# More searches in a pass would save little, and delay the first.
MAX_PASS_SEARCHES = 32


class PendingSearch(NamedTuple):
    search: WideSearch
    segments: list[Segment]
    columns: ColumnsList

    def load(self) -> list[RawHit]:
        """Return the hits. This blocks, and may raise `CorruptDataError`."""
        return HITS_DECODER.decode(run_searches([self])[0])


def run_searches(searches: Sequence[PendingSearch]) -> list[bytes]:
    """Return the encoded hits of each of `searches`, which share one pass. This blocks."""
    run_pass([pending.search for pending in searches])
    return list(map(_read_hits, searches))


def _read_hits(pending: PendingSearch) -> bytes:
    if (rows := pending.search.encode_hits()) is None:
        return NO_HITS
    encoded, gaps = encode_hits(pending.columns, rows)
    if not gaps:
        return encoded
    hits = PendingHits(pending.segments, encoded, gaps)
    hits.load_payloads()
    return bytes(hits.encoded)
