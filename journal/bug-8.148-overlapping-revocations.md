# 8.148: overlapping `revoke --peer` commands all passed the guard

- **Found by** a model testing the operator's commands.
- **Symptom.** 3 commands from one exchange directory each revoked one of 5 voters. In 3 of 6 runs all succeeded, and the range stopped for good.
- **Cause.** Nothing tied the check of the ranges to the list that was then saved.
- **Fix.** Under the directory's lock, the command saves only if no peer or institution was revoked since its check began. Otherwise it checks again.
  Holding the lock during the check was rejected: a command that waits for a silent peer would delay the revocation of a stolen token.
- **The same mistake elsewhere.** `replace-root --finish` could retire the root of a replacement that other commands had begun after its check. Two `admit-institution` commands
  could admit two keys for one name without `--new-key`. Both now decide under the lock.
- **What stays open.** Commands from two directories, such as two institutions', share no lock. Neither can see the other's list before it is delivered, and a delivered list is final.
  A peer cannot refuse it either: lists reach different peers first, and `--force` must work without a majority. It would take a reservation that every affected group commits before the list is signed; that was not tried.
- **Failed fix.** The command fetched the peer's revocations again after its probes, and repeated the check if they had changed. Two simultaneous commands on 5 real peers both succeeded in 1 of 6 runs, with it and without it.
  Each command can finish its last read before the other delivers, so no number of reads closes the window. It was dropped.
- **Tests.** `test_overlapping_revocations_keep_3_voters`, whose case with two directories is expected to fail, and the two after it.
- **A second model tried** 8 overlapping commands, a killed lock holder and a read-only directory. All held. `accept-admission` could overwrite a root update that `renew` had just saved, and now takes the lock too.
