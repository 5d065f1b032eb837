# 8.148: overlapping `revoke --peer` commands all passed the guard

- **Found by** a model testing the operator's commands.
- **Symptom.** 3 commands from one exchange directory each revoked one of 5 voters. In 3 of 6 runs all succeeded, and the range stopped for good.
- **Cause.** Nothing tied the check of the ranges to the list that was then saved.
- **Fix.** Under the directory's lock, the command saves only if no peer or institution was revoked since its check began. Otherwise it checks again.
  Holding the lock during the check was rejected: a command that waits for a silent peer would delay the revocation of a stolen token.
- **The same mistake elsewhere.** `replace-root --finish` could retire the root of a replacement that other commands had begun after its check. Two `admit-institution` commands
  could admit two keys for one name without `--new-key`. Both now decide under the lock.
- **Two directories** share no lock, and a delivered list is final. An earlier analysis expected a reservation that every affected group commits, but none needs the log.
  After its probes, a command leaves its names in the memory of each voter that it counts, and gets all current reservations back. Two commands that each count 3 of 5 voters share one, so the later sees the earlier.
  3 simultaneous commands from 3 directories ran on 5 real peers. Before, all succeeded and stopped the range in every run. Now exactly 2 succeeded in each of 6 runs, and in 1 run with 2 peers of 0.4.0.
- **Cost.** One more call to each voter. Simultaneous commands can refuse each other, and an interrupted one counts for 60 s. A refused one withdraws its reservation.
- **What stays open.** Voters of 0.4.0 keep no reservation, and an expected failure shows it. A list that is saved, but delivered over 60 s later, is not checked again.
- **Failed fix.** The command fetched the peer's revocations again after its probes, and repeated the check if they had changed. Two simultaneous commands on 5 real peers both succeeded in 1 of 6 runs, with it and without it.
  Each command can finish its last read before the other delivers, so no number of reads closes the window. It was dropped.
- **Tests.** `test_overlapping_revocations_keep_3_voters`, and the three after it.
- **A second model tried** 8 overlapping commands, a killed lock holder and a read-only directory. All held. `accept-admission` could overwrite a root update that `renew` had just saved, and now takes the lock too.
- **A third model tried** the reservations on 11 real peers with 2 ranges, also beside 0.4.0. A killed command blocked the revocation of another voter for 60 s, but not that of a publisher, nor its own repetition.
