# 10.475: overdue writes share no entry, and so deepen an overload

- **Found by** [the overload matrix](../overload-matrix.md): single writes at 3 times the capacity of 10 Mbit/s links.
- **Symptom.** The range committed 66% of its capacity, with a full uplink. A publisher that needed 40% waited up to 24 s, and recovered only 8 to 16 s after the overload.
- **Cause.** A refused write is retried under its key, which is soon older than its timeout. Such a write has a condition, and no write with a condition was merged. Its own entry is too small for compression, so the leader appended 180 entries a second instead of under 10, and refused more.
- **Fix.** Only the condition of a deletion by source prevents a merge. The check of an overdue write reads only its own keys, and a waiting write with one of those is appended first. The range then committed 91%, and that publisher waited about 2 s.
- **Test.** `test_overdue_writes_share_an_entry_and_undo_no_write_of_their_hold`.
