# When a quarantined copy may be deleted

**Problem.** Three mechanisms deleted copies, and 8.124 and 8.130 to 8.133 came from their differences.

| Mechanism | Deleted a copy when | It ignored |
|---|---|---|
| `CopyRetention` | Its keys had owners that committed on 3 disks | That a recovery may have restarted those keys empty |
| `QuarantineCleaner` | The peer lacked space, and 2 peers had a later log of its group or a restored one | Keys that the group had given away, and lost committed entries |
| The disk | 3 newer ones existed | Everything |

**Decision.** `recovery/redundancy.py` is the only rule, and the cleaner its only user. It works key by key: the owner has a confirmed leader,
every recovery in its ancestry restored a copy that includes this one, and enough peers have the result. Lack of space, a retained copy and a fourth
directory only decide when it is checked. The keys come from the snapshot's header and the log's handoff steps, so a check decodes no rows.

A corrupt copy has no known keys, and no recovery can use it. It still goes once every range is healthy.

**Rejected.**
- Requiring every later recovery to include the copy. A run that is stopped by a returning copy leaves a fence with an empty restoration, which would keep that copy for good.
- Trusting generations alone. A fork of a dissolved group has a low generation and writes of its own, so the log must be known as a prefix of its group's.
- Recording the reason by directory name, or by the member's id. Names are reused, and after a reboot the stored id differs from the one in use.

**Wrong at first.** Any later log of the copy's group counted as a better copy, even one that had given the keys away. On real processes,
a peer deleted its copy while the recovered group had one member. A log now counts only up to the last position that is known to have had the key.

**Cost.** Copies that cannot be shown redundant are no longer limited to 3: forks with writes, diverged copies, those of a group whose end was only inferred,
and those that a recovery by 0.4.0 fenced. A peer with a retained copy surveys the owners every 15 s. Surveyed peers cache what they report,
because reading a copy delays their logs' writes.

**Tests.** `tests/unit/recovery/test_quarantine.py`. The rule is not modelled in `formal/`.
