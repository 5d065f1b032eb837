# 8.199: a settlement dropped acknowledged writes to the keys of an interrupted handoff

- **Found by** a model testing rival recoveries, in the simulator and on real processes.
- **Symptom.** A partition separated a handoff's groups between Adopt and Release, and each side ran `recover`. The peers later settled by themselves for the higher generation: 0 of 20 rows of the other side remained.
- **Cause.** On each side a live group already owned the moved keys, so neither fence listed them. The settlement saw no contest there.
- **Fix.** A fence also lists the keys that a live group keeps from a handoff with a dead one, and that group's copy of them. Both sides' copies get the handoff's generation and index 0, since neither was written after Freeze.
  So the side with later writes wins, and two such sides need `--keep`.
- **Rejected.** Finding the contest only in the ranking, from the copies' generations: an owner stops only for a fence that overlaps its keys.
- **Cost.** From reading the code: if the source keeps the keys, a quarantined copy of the dead target ranks above that version, and is never deleted.
- **Test.** `tests/simulation/test_rival_handoff_keys.py`. Without the fix, 4 of its 8 cases lost a write.
  On real processes, the same partition now ends in a request for `--keep`.
- **Independent attempt.** 100 simulated handoffs and merges stopped in 4 phases, with one or both sides recovering, restarts, and peers that returned during `recover`. None lost a write, but one showed [8.216](bug-8.216-settlement-leaves-two-voters.md).
  On real processes, a power cut of all peers as the partition ended also led to the request for `--keep`.
