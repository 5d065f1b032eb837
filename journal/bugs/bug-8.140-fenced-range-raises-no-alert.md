# 8.140: a range that waited for `recover` raised no alert

- **Found by** a model testing the operator's tools.
- **Symptom.** In a ring of one range, `recover` failed because the lost voters returned. The range stayed stopped, but `ring_leaderless_ranges` was 0,
  and `status` showed no range. In the simulator, the metric was also 0 while rival forks waited for `recover --keep`.
- **Cause.** A fenced peer counted as one that has not joined, whose empty map is no gap. With rival forks the record stayed, but no member was left to probe it.
- **Fix.** A fenced peer reports its group's id, and counts that group as leaderless.
- **Cost.** `status --safe-to-stop` now fails on a fenced peer, as on any member that is not ready.
- **Test.** `tests/simulation/test_map_gaps.py`.
- **A second model tried** an ordinary `recover` on 5 and 10 peers, returning voters, `--allow-empty`, and a failed `recover` with a restart. The alert and `--safe-to-stop` were right, and the alert ended with the recovery.
