# Queued inspection requests took a peer's memory and connections

**Found by** a model testing the pacing of inspection requests.

**Symptom.** One anonymous client sent `/metrics` and disconnected, for 15 s. With resets, the peer grew by 370 MB. With ordinary closes, other clients' connections were reset.

**Cause.** A queued request outlived its connection, and a connection with a queued request could not be evicted.

**Fix.** A request that waits behind its client's earlier ones ends with its connection, which the connection limit may close.

**Cost and limits.** None below the connection limit.

**Test.** `tests/unit/http/test_work_limits.py`.
