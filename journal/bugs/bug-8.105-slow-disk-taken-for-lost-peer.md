# 8.105: `recover` took a peer with a slow disk for a lost one

- **Found by** a model testing recovery on real processes, with reads throttled to 1 MB/s.
- **Symptom.** A running survivor had the last copy in quarantine. `recover` listed it as unreachable, said that no running peer had a copy, and with `--allow-empty` kept 0 of 20,000 rows.
- **Cause.** Its reply to the survey waits for that copy to be read, and the survey gave up after 10 s.
- **Fix.** After that timeout the survey dials the peer. If it completes a handshake, it gets 120 s more. If it is still silent, `recover` refuses and names it, as for a failed disk.
- **Rejected.** A quick reply of "cannot read" would refuse for good, since each survey reads the copy again.
- **Cost.** A hung disk can delay each survey by 2 minutes, even in a live group, until its peer is stopped. A paused peer delays one by 3 s.
- **Tests.** The last three of `tests/simulation/test_recovery_late_copies.py`.
