# 10.146: repairs could close a replica or copy a range in vain, and restarts starved the scrub

- **Found by** reading the code. None was seen on real processes.
- **Symptom.** A full disk during a repair closed the replica. A rewritten file did not replace the damaged one. A peer that restarted within 6 hours never scrubbed its last files.
- **Cause.** `DiskFullError` was not caught. Files were compared by digest, which a rewrite keeps. Each start begins a new pass.
- **Fix.** The repair warns and retries. Files are compared by identity. The first pass after a start takes about 30 minutes.
- **Rejected.** A stored cursor: a file's digest needs one read from its start, and a range may be one file.
- **Limit.** Later damage can still go unnoticed for one pass.
- **Tests.** `tests/unit/replica/test_repair_guards.py`.
