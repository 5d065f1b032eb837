# 10.300: writes wait for the lease of a leader that has resigned

- **Found by** a simulator test that failed for 3 of 20 seeds, one of which became its default after an unrelated change.
- **Symptom.** A leader whose link drops large packets resigns, and writes still wait 3.5 s.
- **Cause.** It released its lease only on its successor's first append. A large write that had just been sent to it could block that link.
- **Fix.** It releases the lease as it steps down, and says so in `TimeoutNow`. The successor skips that lease only if it wins the next term, since no other leader can then have granted one.
  A release before the step-down would be wrong: a leader renews its own lease. A successor of release 0.6.0 ignores the field.
- **Test.** `test_resigned_leader_releases_its_lease_before_a_write_blocks_its_link`, `test_no_write_waits_for_a_resigned_leader_that_is_then_cut_off`, `ResignationFuzzer` and `formal/release.pml`.
