# 10.361: a replaced ring answered for 3 s after it had learned of that

- **Found by** [a test](../confirmed-trust-changes.md#what-went-wrong), which then waited for the lease to end.
- **Symptom.** A peer reported that its ring had been replaced, and still answered from its old data.
- **Cause.** It closed its links, so its lease was not renewed. But that lease stayed usable for its own clients.
- **Fix.** In the event that brings the news, the member releases its lease and suspends its service, and its `FenceCheck` no longer ends.
- **Limit.** The other peers of that ring learn it when this one refuses their next dial. Until then they are in an ordinary partition.
- **Tests.** `tests/simulation/test_replaced_ring.py`, and the last line of `test_replaced_ring_serves_its_old_data_until_its_first_contact_with_the_new_one`, which no longer waits.
