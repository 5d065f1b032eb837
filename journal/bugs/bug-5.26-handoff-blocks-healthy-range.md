# Adopted keys take no writes while the source has no majority (open)

**Found by** a model checking recorded histories.

**Why no fix is possible in this protocol.** Until the source commits Release, its members answer for the keys. The target cannot tell a dead source
from one that is cut off with its majority. `test_cut_off_source_still_answers_for_adopted_keys` shows such a source answering 60 s later, so a write
at the target would make those answers stale. Releasing before Adopt only moves the wait, and stops reads too: any atomic commit blocks when one
participant is unreachable. The wait ends when the source returns, or with `recover`.

**Test.** `tests/simulation/test_required_waits.py`, expected to fail.
