# 1.2: old disks won a fork

- **Found by** a model testing replication.
- **Symptom.** The founders returned on a backup and formed a second group. At the first contact the 4 current voters quarantined their copies: 0 of 100 rows.
- **Cause.** If both sides had acknowledged their first different entry, the lower recovery id won. That id is one peer's wall time. A side without a recovery
  at that index always won, even if only a later recovery had acknowledged its entry.
- **Fix.** `is_fork_newer` uses the id only if neither side has a write. A copy without writes of its own gives way. If both have writes, a side gives way only
  if its electors provably served in the other before, and the other has a voter that is not among them. Otherwise both stop, keep their copies, and `recover --keep` chooses.
- **Rejected.**
  - "The side that has outgrown the founders wins" needs no proof of order, but discards the original if an operator mounts the wrong volumes, lets peers join,
    and then corrects the mount (`WITHOUT_ELECTOR_ID` in `formal/rivals.pml`).
  - "The earlier side wins" lets one returning learner discard all that a deliberately restored group has acknowledged since (`WITHOUT_OTHER_VOTER`).
  - Stopping a side as a whole before it loses needs a protocol. Instead each member compares its own log and stops in the same step, and one with a write never gives way for lack of writes.
- **Failed fix.** At first, both sides stopped at their first contact. On real processes that contact was with a founder that had rejoined under a new id, and had no proof.
  Each side's electors now get 3 s to see the other's lineage.
- **Cost.** Rival forks are unavailable until an operator chooses. That includes a second group from a cold backup that has taken writes and has rebooted since, and one that 0.4.0 formed.
  A recovery lists its electors, about 50 bytes each. The writes of a stale side still end in quarantine ([1.3](bug-1.3-old-disks-form-second-group.md)).
- **Tests.** `tests/unit/raft/core/test_forks.py`, `tests/simulation/test_rival_forks.py`.
