# A publisher could cancel another's write

**Found by** a model testing trust.

**Symptom.** With the other's Idempotency-Key, a cancellation made the owner's update and deletion fail with 400.

**Cause.** Records were keyed by the request id alone.

**Fix.** The entry peer appends the token's publisher to the id, and the record's key has it. Records of administrators and of 0.4.0 match everyone, and a write that passed through a 0.4.0 peer matches every record. Hashing the publisher into the id would need no format change, but a retry through a 0.4.0 peer would then apply twice.

**Cost and limits.** A retry with another publisher's token is a new request. Scopes are removed for a peer or a group of 0.4.0.

**Open.** In such a group the bug remains, because a member of 0.4.0 must reach the same state. An expected failure shows it.

**Test.** `tests/simulation/test_record_limits.py`: `test_only_its_publisher_or_an_administrator_cancels_a_write`, and `tests/unit/replica/test_request_scopes.py`.
