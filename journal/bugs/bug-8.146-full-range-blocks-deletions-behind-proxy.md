# 8.146: behind a proxy, a full range's refusal blocked the client's deletions

- **Found by** a model testing the clients. The fixes of 2.12 and 4.5 caused it together.
- **Symptom.** A full range refused an update of 20,000 descriptors through nginx. That client's `delete_many` and `delete_source` of them were then refused too.
- **Cause.** The refused rows had an unknown outcome, so the client cancelled a whole batch before it deleted any. A full range's allowance for keys that free no space was smaller than a batch.
- **Fix.** Each deletion refunds its cancellation, so `delete_many` halves a batch until it fits. `delete_source` cancels only the rows of its source.
- **Failed fix.** Halving alone failed for 10,000 rows with `--max-disk 80M`: concurrent batches held the allowance while another was down to one row. A single row is now retried until its timeout.
- **Rejected.** Deleting without the cancellation: a copy in the proxy could be applied as soon as the deletion has made room. Exempting cancellations of stored descriptors: they can be repeated under new keys, which is 4.5.
- **Cost and limits.** 19,990 deletions took 3.1 s with `--max-disk 80M`, and 0.8 s with 300M. The refused rows beyond the allowance are still reported as unknown, and `settle_writes` fails for them until they are deleted or the range has room.
- **Tests.** `tests/unit/client/test_full_range_behind_proxy.py`.
- **Attempt to break it.** It held behind a body limit of 256 kB, with 3 vectors per source, `keep`, 11,994 shuffled ids in 8 concurrent batches, and a follower's crash.
