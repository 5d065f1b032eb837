# 8.155: against peers of 0.4.0, a `sync` within its quota stopped half applied

- **Found by** a model testing the clients. It is a remainder of 3.22.
- **Symptom.** With a quota of 1,000, each run replaced 10 or 20 of 990 descriptors, and exited with 1.
- **Cause.** The command waited for the peers' recount only after a proven refusal, and 0.4.0 proves none.
- **Fix.** It also retries unknown rows whose last attempt was refused for the quota. The client cancels their earlier key first, as before any write.
- **Test.** `test_replacements_near_quota_are_completed`.
- **A second model tried** a paused leader, a leader that was killed and upgraded, and a proxy's body limit. Each `sync` completed.
