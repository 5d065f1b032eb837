# 8.104: `recover` ignored a copy that returned while it waited

- **Found by** a model testing recovery on real processes.
- **Symptom.** The peer with the last copy started 8 s into the 22 s for which `recover --allow-empty` calls the lost peers. The range still restarted empty: 0 of 20,000 rows.
  A [former member of a live group](bug-1.6-older-survivor-ignored.md) then also deleted its retained copy, since those keys had a live owner.
- **Cause.** Only a fenced member or a failed disk counted as a returning copy. Besides, a survivor that no range record listed was not called once the earlier recovery had finished.
- **Fix.** Any lost peer that returns with a log fails the command, as does any unreachable peer that returns with a quarantined copy.
  The peers of an earlier recovery are surveyed while one of its owners has fewer than 3 voters.
- **Second fix.** A peer that was still reading its quarantined copy when the 22 s ended was missed: 0 of 20,000 rows at 1 MB/s.
  Each returned peer now gets a last survey. If that fails and the peer still completes a handshake, the command fails, and its repetition waits for the read.
- **Cost.** The command must be repeated even if the copy that returned is not needed. The last survey takes up to 13 s.
- **Limit.** A starting peer listens only once it has loaded its replica, and until then cannot be told from a stopped one.
  Listening earlier was not tried: every handler assumes a loaded replica. `test_recovery_stops_for_a_peer_that_is_still_starting` is expected to fail.
- **Tests.** `test_recovery_stops_for_*` in `tests/simulation/test_recovery_late_copies.py`.
