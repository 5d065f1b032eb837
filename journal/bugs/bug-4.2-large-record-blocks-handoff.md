# One large record blocked handoffs

**Found by** a model testing rebalancing.

**Symptom.** After 1.25 million rows under one key, each split aborted with a request of 70 MB.

**Cause.** A record was never divided between stages, and nothing limited it to a frame.

**Fix.** Records are [limited](bug-4.1-reused-key-freezes-range.md). A longer one from 0.4.0 is copied in parts, which both releases merge.

**Cost and limits.** None.

**Test.** `tests/unit/replica/test_request_scopes.py`: `test_long_record_of_version_4_replays_and_is_transferred_in_parts`.
