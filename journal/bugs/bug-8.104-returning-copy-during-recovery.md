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
- **Fourth fix.** A peer exited for any other disk error at its start. If its directory may hold a copy, it now closes the disk, answers startup probes for 20 s, and starts again.
  Retrying only the load would miss errors in opening the directory, and would never accept a remounted volume. A directory without a copy, such as a mistyped `--data-dir`, still ends the process.
  Cost: a supervisor sees no exit, and a peer with a dead disk blocks `recover` until it is stopped or revoked. Real processes now test this case, since the simulator has no process-level start.
- **Fifth fix.** No listener ran while the peer opened its directory, which a hung disk prolongs without limit. The thread now listens until the directory is open.
  The first read, of `renewal.json`, precedes even that, since it may hold the certificate, and an error in it still ended the process. It is now retried too, and after 1 s the peer listens with the certificate of its credentials file.
  A second thread for the opening was dropped: `bootstrap` tolerates only one change of listener. Named pipes in place of three files test the hangs.
- **Open.** A peer of 0.4.0 does not listen until it has loaded its replica, and exits on a disk error. `recover` lists it as unreachable, and gives up its copy once the operator confirms. An expected failure shows that.
  A process that is still importing the package has no credentials to answer with, like one that starts a moment later. Not tried: a peer whose only valid certificate is in the unreadable `renewal.json`.
- **No fix exists for 0.4.0.** In run A the peer's disk is destroyed and its process is gone. In run B it runs 0.4.0, and its load outlasts the command.
  In both, its host refuses every connection and it sends nothing, so the other peers receive the same messages. `recover` must proceed in A, so it proceeds in B. A longer wait only requires a longer load.
- **Tests.** `tests/simulation/test_recovery_late_copies.py`, `tests/faults/test_startup.py`.
- **Retest.** On real processes, a peer of 0.4.0 that returned with its log stopped the command, and one that returned empty did not. `bootstrap` waited 30 s for a compiling peer, also beside peers of 0.4.0. That of 0.4.0 failed with "sent no valid hello", and succeeded when repeated.
- **Retest of the fifth fix.** SIGTERM and SIGINT ended a peer within 0.1 s while a read failed or hung. A damaged `renewal.json` and a locked directory still end the process.
- **Closed.** Silence no longer gives up a copy: [the administrator's grant](../recovery-grants.md) must name the peer, and `recover --restore` undoes a wrong one.
