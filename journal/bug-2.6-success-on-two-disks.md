# 2.6: commands reported success for state on 2 disks

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** With 3 voters, `sync` skipped a row that a write of unknown outcome had put on 2 disks. The row was lost with them.
- **Cause.** `sync` and `delete --publisher` used an ordinary listing, and an entry is readable once a majority has it.
- **Fix.** They, and `import`, list with `durable=true`, which fails unless the state is on 3 disks. With a peer of 0.4.0, which lacks the parameter, they require 5 voters in every range.
- **Failed attempt.** Making every read wait for 3 disks made lookups fail in the simulator while one of 3 voters was down, which the fault table forbids.
  Hiding the entry is no option either: two voters cannot tell whether the silent third one stored and acknowledged it. An ordinary read can therefore still return such a row.
- **Cost.** These commands fail while a group of 3 lacks a voter, even if they have nothing to write there.
- **Tests.** `tests/simulation/test_reads_from_two_disks.py`, `tests/unit/client/test_command_failures.py`.
