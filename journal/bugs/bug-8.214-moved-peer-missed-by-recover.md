# 8.214: `recover` missed a copy that returned at a new address while it waited

- **Found by** a model testing recovery in the simulator. Three runs on real processes did not show it.
- **Symptom.** The peer with the only copy started at a new port during the 22 s for which `recover --allow-empty` calls the lost peers.
  In 4 of 20 seeds the range still restarted empty.
- **Cause.** The calls of [8.104](bug-8.104-returning-copy-during-recovery.md) go to the addresses of the survey. They reached a moved peer only over a link that it had
  opened to the recovering peer. It usually opens links to only a few contacts, so a larger ring makes the miss likelier.
- **Fix.** When the wait ends, the recovering peer asks every surveyed peer again which peers it knows. An unreachable peer that is listed at a new address
  gets the same last survey as one that returned at its old address. Lost peers are compared by name. The same 20 seeds pass.
- **Rejected.** Checking every peer that is new since the survey: replacement peers often start during the wait, and have no copy.
- **Cost.** One more call to each surveyed peer, only when peers are given up as lost. It takes up to 10 s if one has stopped answering.
- **Open.** A moved peer that has not opened a link to any surveyed peer by then, for example because it is still starting, is not found: nobody has its address.
  The plan lists it as unreachable, and an expected failure shows that. Until it has read its saved contacts it can tell nobody, so the other peers receive the same messages as if it were lost.
  Announcing itself between that read and the load of its replica would narrow the window, but needs a new message. That was not tried.
- **Narrowed later.** A peer saves its own address with its contacts. If it starts at another one, it first sends each of them the probe for a starting peer, whose hello has the new address, so no new message was needed.
  A survey now finds it there, and `recover` refuses until it has started. A start at the same address sends nothing. The window that remains is the start of the interpreter, or one in which no saved contact runs.
- **Tests.** `tests/simulation/test_recovery_late_copies.py`.
- **Independent attempt.** On 9 real peers of 0.4.0 and an upgraded one, the copy returned at a new port without a link to the recovering peer, or at another lost peer's address. Both times the command failed, and the next run restored all 3,000 rows.
  It succeeded in 25 s when a surveyed peer was paused during the wait, and in 23 s when a lost peer returned empty at a new port.
- **Closed.** Silence no longer gives up a copy: [the administrator's grant](../recovery-grants.md) must name the peer, and `recover --restore` undoes a wrong one.
