# Formal models

**Problem.** The lease, restart and handoff rules extend Raft, so no published proof covers them, and
random simulation rarely reaches a schedule with several precisely placed faults.

**Decision.** Three separate Promela models, each with one macro per safety rule that removes it. One
combined model was not attempted, since each part alone reaches tens of millions of states. Messages
are not queued in channels: a proposed handoff step or a leader's log stays deliverable forever, which
covers delay, loss and duplication with no queue state.

**State explosion.** The first lease model routed every status through a slot and kept obsolete
grants. With 2 terms, 3 entries and 1 request it was stopped unfinished at 4.7M states. Delivering
statuses at once, with an optional slot for a delayed one, and clearing obsolete grants gave 1.1M (the
two were not measured separately). A delayed status and a holder restart together cost a factor of 378
(125,379 to 47.4M states), so the small run checks them with one term only. Five voters are checked
with one term only (19.6M states); a run with two terms was stopped unfinished at 4.4M.

**Results.** No violation in the protocol as built; all 27 variants fail.

- The pre-vote is a safety rule here, unlike in Raft. Without it, a leader that returns with a disk
  from before its campaign wins the same term twice: its voters repeat their votes for the same id.
  The code is safe because a recovering candidate needs all pre-votes, and a voter refuses one for a
  term that it has reached.
- The variant without handoff ids first failed for the wrong reason: an assertion used the macro that
  the variant changes. Read the violated assertion of each new variant.
