# 8.9: two overlapping `bootstrap` commands founded two rings

- **Found by** a model testing the operator's tools.
- **Symptom.** Each ring acknowledged writes that the other's complete answers lacked.
- **Cause.** A peer gave both commands the same offered id, and took the first request to found. The commands' voters could be disjoint.
- **Fix.** A command reserves every founder, and renews that after its offers, so the reservations outlast them. It starts with the lowest name, so one of two
  commands for the same peers wins. A new id for each offer was considered: each command can still be the later one at its own voters.
- **First version.** It waited only for the lowest name. If that peer had restarted, a repeated command failed on the others' old reservations (seeds 16 and 46).
- **Cost.** A new method, which 0.4.0 peers are not asked. After an interrupted `bootstrap`, the next waits up to 20 s.
- **Test.** `test_overlapping_commands_found_one_ring`.
