# 10.473: queries that wait for a disk sustain its overload

- **Found by** [the overload matrix](../overload-matrix.md): 5 peers that share 1,000 reads a second, with an empty page cache.
- **Symptom.** At 3 times the capacity, 2% of it was answered. Nearly every query still failed 18 s after the load had fallen to 40%. The log's syncs took over 10 s, and the leader handed over.
- **Cause.** A search looks for its payloads with `RWF_NOWAIT`, which makes Linux request the missing ones. So every search put its reads into the device's queue before any limit applied, and nothing recalled them when it expired. Failovers and retries added theirs.
- **Fix.** A member refuses a read before its search while the oldest disk read has waited for a thread for a sixteenth of the timeout. The ring then answered 87% of its capacity, and recovered in 6 s; one run each, on a shared machine.
- **Cost.** Meanwhile that member also refuses reads whose payloads are cached, since looking is what starts the transfer.
- **Tests.** `test_member_with_a_disk_backlog_starts_no_search` and `tests/unit/runtime/test_disk_reads.py`.
