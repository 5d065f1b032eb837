# 8.104: `recover` ignored a copy that returned while it waited

- **Found by** a model testing recovery on real processes.
- **Symptom.** The peer with the last copy started 8 s into the 22 s for which `recover --allow-empty` calls the lost peers. The range still restarted empty: 0 of 20,000 rows.
  A [former member of a live group](bug-1.6-older-survivor-ignored.md) then also deleted its retained copy, since those keys had a live owner.
- **Cause.** Only a fenced member or a failed disk counted as a returning copy. Besides, a survivor that no range record listed was not called once the earlier recovery had finished.
- **Fix.** Any lost peer that returns with a log fails the command, as does any unreachable peer that returns with a quarantined copy.
  The peers of an earlier recovery are surveyed while one of its owners has fewer than 3 voters.
- **Second fix.** A peer that was still reading its quarantined copy when the 22 s ended was missed: 0 of 20,000 rows at 1 MB/s.
  Each returned peer now gets a last survey. If that fails and the peer still completes a handshake, the command fails, and its repetition waits for the read.
- **Third fix.** A starting peer listened only after it had loaded its kernels and its replica, and exited if a full disk failed that load. Either way it counted as lost.
  It now listens at once, from a thread while it loads the kernels, but answers only a `startup` hello. `recover` sends that to every unreachable peer, and fails if one is starting.
  On a full disk, the peer retries the load every 20 s. On real processes, a full tmpfs and a blocked read each stopped the command, and its repetition restored all 2,500 rows.
- **Also.** The plan listed revoked peers, and saved contacts that had left, as unreachable. It now lists them apart. A peer that left cannot be told from a replaced one with an old copy, so both are still called.
- **Rejected.** Refusing links with a reason: other peers would report a starting peer as misconfigured. Answering the existing probe: link checks would take it for healthy.
- **Cost.** The command must be repeated even if the copy that returned is not needed. The last survey takes up to 13 s, and a host that drops packets adds 3 s to each survey and to the wait.
  Peers complete a handshake with a starting peer before it closes the connection. `bootstrap` of 0.4.0 fails instead of waiting for such a peer.
- **Open.** A process cannot answer before Python has imported the package, and a peer of 0.4.0 never answers. A peer that exits for another disk error is a stopped peer.
  `recover` lists each as unreachable, and gives up its copy once the operator confirms. Expected failures show the last two.
  A process that does not listen cannot be told from a lost one, so only an upgrade fixes the peer of 0.4.0. Keeping a peer running after any disk error was not tried.
- **Tests.** `tests/simulation/test_recovery_late_copies.py`, `tests/faults/test_startup.py`.
- **Retest.** On real processes, a peer of 0.4.0 that returned with its log stopped the command, and one that returned empty did not. `bootstrap` waited 30 s for a compiling peer, also beside peers of 0.4.0. That of 0.4.0 failed with "sent no valid hello", and succeeded when repeated.
