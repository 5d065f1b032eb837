# 8.158: after a brief forward step of the clocks, deletions by source kept failing

- **Found by** a model testing the core on real peers. It was a regression of the fix of [2.4](bug-2.4-late-source-deletion.md).
- **Symptom.** All peers' clocks were 2 h ahead for 5 s, during one registration. Every later deletion of its source got 207.
- **Cause.** The registration's record had the later key until real time reached it, and only the oldest records are evicted.
- **Fix.** A record whose key the leader would now refuse with `clock_skew` supersedes nothing. The index holds one time for each descriptor, so
  ignoring that time alone would also hide a correct, later registration from a late deletion. Such a write scans the records instead.
- **Cost.** That scan. A key that is at most 60 s ahead still counts, as it may be from a client's fast clock. So the deletion is also refused in the minute before real time reaches the key.
- **Test.** `test_record_from_the_future_neither_supersedes_nor_hides_a_write` in `tests/simulation/test_late_writes.py`.
- **Attempt to break it.** On real peers, after a registration and a deletion during such a step, held deletions and registrations were ordered correctly.
