# 10.103: a handoff under `--max-bandwidth` blocked all batches of its range

- **Found by** an independent tester's script: after 30 s, every batch got `unavailable` until the copy ended.
- **Cause.** Batches waited once 65,536 rows had been written anywhere in the range. That lowered the write rate, and with it the copy's minimum rate. The captured rows could also take 1 GiB, and single writes had no limit.
- **Fix.** Only the keys inside the interval are captured, against the budget. A paced copy delays no batch until they take half of their share, and is then no longer paced. Beyond the share, the handoff aborts.
- **Test.** `test_paced_copy_delays_no_batch` and `test_handoff_aborts_if_its_captured_writes_do_not_fit`.
