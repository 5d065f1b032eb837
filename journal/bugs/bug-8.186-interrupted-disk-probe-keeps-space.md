# 8.186: an interrupted disk probe kept 2 MiB for good

- **Found by** simulator seed 415039 at db2e11f.
- **Symptom.** A peer had write failures, restarted, left its group for lack of disk space, and never rejoined: "no range fits this peer". Its limit was 1.5 MiB.
- **Wrong guess.** That [the rule for deleting quarantined copies](../deleting-quarantined-copies.md) kept a copy. The peer had none: 2,097,152 of its 2,098,188 bytes were the value `probe`.
- **Cause.** A peer retried a failed disk by writing a value of 2 MiB, and emptying it with a second write. If the first write took effect but reported an error,
  or the process died before the second, the value remained. Only a further retry emptied it, and a restarted peer with a healthy disk makes none. 0.4.0 has the same code.
  On a real disk, the 2 MiB matter only to a peer that is within that much of its limit.
- **Fix.** `Disk.probe_space` writes the file and deletes it in one operation, also after an error. Opening the data directory deletes what a crash or 0.4.0 left, with its temporary file.
- **Rejected.** Emptying the value at every start. That write needs space, and can fail on the very disk that needs the 2 MiB.
- **Cost.** Two `stat` calls at the start. The rule for quarantined copies is unchanged.
- **Tests.** `tests/simulation/test_disk_probe.py`, `tests/unit/storage/test_probe.py`.
- **Retest.** A real peer deleted both leftover files from a full tmpfs, and served. On a read-only one it waited, and deleted them once the volume was writable.
