# A busy ring reported an outage, and a cut-off peer an overload

Found by a model testing the exactness of reads. 86% of a costly batch were "unreachable" on a healthy ring.

**Cause.** Whatever was unanswered at the deadline counted as missing. The limits of a client's share ignored
that the peer was cut off.

**Fix.** An unfinished query is `overloaded` if a range that it needs has replied or refused, and has since
neither failed nor been silent for half the timeout. All refusals at admission check the cut-off state.

**Test.** `tests/unit/coordinator/test_batch_errors.py`
