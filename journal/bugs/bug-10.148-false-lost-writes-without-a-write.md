# 10.148: two false `lost_writes` alerts advised reverting a range

- **Found by** the alert's author, who recorded both. They are reproduced in the simulator, not on real processes.
- **Symptom.** A copy without any write that the ring lacked raised the critical alert. Following its advice would drop every later write.
- **Cause.** A checkpoint past the restored log counted as a write, because it hides which entries had one. And a copy that was unchanged since a recovery counted as that recovery's source, even if the source was itself unchanged since an earlier recovery.
- **Fix.** An inspection reports the index of the copy's last write. That is in the restored log if both logs end in one term, or both know the index as acknowledged. An unchanged copy counts as each source in its chain, back to the last write.
- **Fix 2.** The comparison by the last write also applies to the owned keys of a copy in a handoff, whose steps change none of those rows.
- **Rejected.** Taking the oldest recovery without a later write: `--restore` brings back rows that are older than the recovery before it, so real losses would be hidden.
- **Limit.** If the copy's log has a later term, and the restored log did not know its last write as acknowledged, the alert remains: a checkpoint does not store that write's term. So it does once a handoff has changed the copy's generation, because keys may then have left and returned with another group's writes.
- **Tests.** `test_a_copy_in_a_handoff_is_named_only_if_it_has_a_later_write`, `test_a_later_checkpoint_is_named_only_if_it_has_a_later_write`, `test_a_chain_of_recoveries_is_named_only_if_it_has_a_write`.
- **Expected to fail.** `test_a_copy_that_is_ahead_only_by_a_finished_handoff_is_not_named`, `test_a_checkpoint_of_a_later_term_without_a_later_write_is_not_named`, and `test_copy_without_lost_writes_raises_no_alert` with an unreadable log.
