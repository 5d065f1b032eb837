# A fence or revocation was not stored on a full disk

**Found by** a model reading the code.

**Symptom.** In the simulator, an item that arrived on a full disk was still not stored after there was room again.

**Cause.** A failed write counted as done.

**Fix.** The write is repeated each second. That alone would miss an operator who stops the peer before freeing space, so the data directory also keeps a file of 128 KiB, which it deletes to make room for a value.

**Cost and limits.** Another program can take the freed space first, and a broken disk stores nothing. The peer then has only the retry.

**Test.** `tests/simulation/test_stored_gossip.py` and `tests/unit/raft/test_value_reserve.py`.
