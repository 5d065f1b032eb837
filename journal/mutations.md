# Mutations of the safety code

**Problem.** Of 15 one-line mutations of release 0.3.0, 7 passed every test. Since then, each function in
`raft/core/rules.py` has a test that fails without it, but the authors of the code chose those mutations. The ones below
come from a model that wrote none of it, and aim at the callers of the rules and at the code around them.

**Method.** Each mutation ran alone against its nearest tests, in a copy of commit cff0b3c. The survivors ran in groups of
6 to 9 against the simulator and the replication tests, and each failure was traced to one mutation. The rest then ran
together against `tests/unit` (without the client and the web page), `tests/simulation`, `tests/compatibility`, and 38 tests
on real processes. One mutation could mask another in such a run. Each new test was run against its mutation alone.

**Result.** Of 50 mutations, 21 survived. Each now has a test, marked **new**.

## Storage

| Mutation | Consequence | Fails |
|---|---|---|
| `synchronous = NORMAL` | An append is acknowledged before its sync | `test_nothing_is_unsynced_at_an_acknowledgement` |
| `load` does not sync the WAL | After a kill, unsynced entries count as a copy | **new** `test_load_syncs_what_a_killed_process_may_have_left_unsynced` |
| `load` does not sync the data directory | The same, for a renamed replica | **new**, the same test |
| The log stays open after a failed write | A later sync hides the lost pages | `test_full_disk_fails_writes_and_keeps_the_old_state` |
| The WAL's path is not checked | A deleted file counts as a copy | `test_sync_counts_only_while_its_files_are_at_their_paths` |
| A batch has no transaction | A torn append | `test_full_disk_fails_writes_and_keeps_the_old_state` |
| The watermark's label has no boot id | An id outlives a reboot | `test_watermark_of_another_boot_is_absent` |
| `replace_log` does not sync first | A snapshot is ahead of the stored term | **new** `test_received_snapshot_is_stored_after_the_term_of_its_leader` |
| `_sync_log` awaits only the write in progress | A checkpoint is ahead of the log | **new** `test_checkpoint_waits_for_entries_that_the_write_in_progress_lacks` |
| The rollback check ignores the vote | Two votes in one term | `test_watermark_detects_a_rollback` |
| A rollback sets no `lost_position` | An old disk counts as intact | `test_old_disk_gets_a_new_id_and_a_corrupt_one_is_quarantined` |
| A copy is given up without a tombstone | Old disks win a recovery election | `test_old_disks_of_the_founders_leave_the_newest_copy_intact` |

## Raft

| Mutation | Consequence | Fails |
|---|---|---|
| A vote is sent before its sync | Two leaders in one term | `test_voter_votes_once_per_term_even_across_a_restart` |
| A candidate counts its own unsynced vote | The same | **new** `test_candidate_leads_only_once_its_own_vote_is_on_disk` |
| A truncation keeps `_written_index` | Replaced entries count as synced | The consensus fuzzer |
| Commits ignore the old set of a joint configuration | Two disjoint quorums | `test_old_and_new_voters_cannot_commit_separately` |
| A majority ignores vacant slots | 2 of 5 slots commit | **new** `test_vacant_slots_count_toward_the_size_of_a_majority` |
| A new voter's copy counts before it has its promotion | A recovery does not consult that copy | **new** `test_new_voter_supplies_the_third_copy_only_once_it_has_synced_its_promotion` |
| A follower's `acknowledged_index` passes its match | The wrong side wins a fork | **new** invariant in the consensus checker |
| A grant for another incarnation is used | A lease that no commit waits for | `test_restarted_voter_does_not_trust_the_deadline_of_a_delayed_append` |
| A new term keeps unmatched grants | The same | **new** `test_grant_of_an_earlier_term_does_not_become_usable_under_a_new_leader` |
| A deposed leader votes with an old lease horizon | The same | **new** `test_deposed_leader_reports_the_leases_that_it_confirmed_in_its_vote` |
| The recovery entry keeps the lease mode | One-host leases on two hosts | **new** `test_recovery_with_an_elector_on_another_host_ends_the_one_host_mode` |
| A proposal resolves when it is applied | An acknowledgement with 2 copies | `test_leave_after_an_undetected_failure_removes_the_failed_voter_first` |
| A removal notice from an older fork is obeyed | The newest copy is given up | **new** `test_removal_notice_from_a_fork_without_the_acknowledged_writes_is_ignored` |

## Handoffs and removals

| Mutation | Consequence | Fails |
|---|---|---|
| A resumed handoff does not wait for 3 copies | The target acts on a step that can be lost | `test_target_learns_of_no_commit_that_is_on_only_two_disks` |
| Nor does a phase poll | The same | The same test |
| A member without Begin answers a phase poll | The target cancels a committed handoff | `test_group_restarts_at_new_addresses_during_a_split` |
| Abort is accepted after Commit | Two owners | `test_commit_excludes_abort` |
| Seal drops the evicted spans | An old retry undoes a later write | `test_target_refuses_requests_that_the_source_evicted` |
| Cancel is accepted after Adopt | The target deletes rows that it serves | `test_cleanup_during_a_handoff_deletes_no_serving_copy` |
| The target activates at Commit | The source serves stale rows | `test_group_restarts_at_new_addresses_during_a_split` |
| A removal notice does not wait for 3 copies | The third copy is deleted | **new** `test_removed_voter_deletes_no_copy_while_the_group_has_only_two_others` |
| `REMOVED_WITH_FEW_COPIES` deletes the copy | The same | **new**, the same test |

## Reads

| Mutation | Consequence | Fails |
|---|---|---|
| A reply that waited for a commit has no lease claim | The coordinator checks no deadline | **new** `test_leased_reply_has_its_deadline_after_waiting_for_a_pending_write` |
| With fewer than k hits, the last one is the radius | An acknowledged row is missing | **new** `test_search_with_fewer_than_k_hits_waits_for_a_registration_beyond_its_last_hit` |
| A pending Release is skipped while Begin is pending | Released keys are served | **new** `test_reader_serves_no_key_while_both_begin_and_release_are_pending` |
| A holder ignores its lease's expiry | A stale read | `test_promises_hold_under_faults` |
| A poll also completes later polls | A stale quorum read | `test_read_does_not_share_a_poll_that_began_before_it` |
| A new id answers a poll for an old one | An old disk completes a read quorum | `test_abandoned_directory_forms_no_quorum`, on real processes; now also a unit test |
| With 3 readings, every later lease is valid | A stale read in a later round | **new** `test_lease_of_a_later_round_is_checked_against_the_readings_of_the_first` |
| A read stops waiting for a commit after 0.25 s | A stale read | `test_reads_are_fresh_before_the_first_commit_of_a_new_leader` |
| A scan may start after its requested key | A listing skips rows | **new** `test_scan_that_starts_before_the_owned_keys_is_redirected` |
| A holder keeps its lease in the quorum mode | A stale read | `test_holders_drop_their_leases_on_appending_the_quorum_mode` |

## Trust

| Mutation | Consequence | Fails |
|---|---|---|
| A hello may claim any institution | One operator counts as 3 clocks | `test_refused_hello_gets_the_reason_and_no_service` |
| A revocation closes no open link | A revoked peer stays a member | `test_revoked_peer_is_disconnected_and_refused` |
| A revocation is confirmed before its sync | A power cut undoes it | **new** `test_peer_confirms_no_revocation_that_it_could_not_store` |
| `includes` ignores peer names | A peer's revocation is dropped | `test_version_rises_only_when_the_list_changes` |
| A merge keeps only the new peer names | The next `revoke` readmits a peer | **new** `test_revoked_peer_stays_revoked_after_later_revocations` |
| `CERT_OPTIONAL` | A client without a certificate connects | `test_expired_or_absent_certificate_is_refused` |

Most survivors need two rare events at once, such as a vacant slot and a slow disk. The fuzzer and the simulator seeds in
`make test` caught only 2 mutations that no scripted test did, so each survivor got a script that forces its interleaving.

## A lost write that no mutation would have shown

The same review found a fault between two correct parts. A restarting peer opens links, and waits up to 1 s for fences, before
it starts its log. Vote requests that arrived on those links reached the elector for groups without a copy. So the holder of a
write's last intact copy could say that it had none. With 2 old disks of 5 and a power cut, the recovery election then dropped
the write. The formal models and the consensus fuzzer start a process in one step, and could not see this.
`test_starting_peer_does_not_vote_as_one_without_a_copy` reproduces it.

The review was wrong about one other rule. It judged the term check of a snapshot transfer sufficient, but a member could fetch
a snapshot from a term that it had not entered.

## Changed tests

Every test that changed since 0.3.0 was compared with its old form, except those of the coordinator and the transport. Four had
become weaker:

| Test | Had lost | Now |
|---|---|---|
| The consensus fuzzer | Disk faults that move from member to member | `RotatingFuzzer` draws new faulty members after each repair. It passed 400 seeds. |
| `test_deduplication_records_survive` | Proof that a retry succeeds after an upgrade, since it accepts `CONFLICT` | Another test retries with the original payloads, and requires `APPLIED`. |
| `test_checkpoints_are_amortised_and_restore_the_state` | The upper bound on the log between checkpoints | It has both bounds. |
| `test_successor_is_a_healthy_caught_up_voter` | The case without a successor | It has that case. |

## Five more survivors, from the review of 0.6.0

Each mutation was applied alone, and its test then failed.

| Condition removed | Fails |
|---|---|
| A repair takes only the rows that it has itself | `test_repair_takes_neither_a_changed_row_nor_a_deleted_one` |
| `_check_id` after a disk write | `test_follower_that_resumes_during_a_disk_write_does_not_acknowledge_it` |
| A repair's checkpoint names no damaged file | `test_repair_stores_no_checkpoint_with_a_reused_file_that_is_damaged` |
| A mismatch counts only against the hashed state | `test_mismatch_counts_only_against_the_state_that_was_hashed` |
| A write checks the handoff again after its turn | `test_write_starts_again_if_a_handoff_has_begun_while_it_waited` |

## Tests that had become weaker in 0.6

| Had lost | Now |
|---|---|
| After rival recoveries, the simulated operator deleted all quarantined copies. | It deletes none. The disk limits still grow by the copies of the rejected side, which must stay. |
| Those limits hid a kept side's copies that never became redundant. | After a mistaken recovery, the peers act as if they lacked space, and must delete them. Reverting 8549ad70's rule fails both seeds of the suite. A first version without that pressure failed every seed, since the newest 3 copies stay by design. |
| The convergence check asked the product how many groups can form, and no fault met a surplus worker. | It counts the votes itself, and a script runs the default faults beside 3 surplus workers. It accepts over 6 workers of a credential in a group, because founders are not admitted. |
| 33 workers no longer started at once. | They do, before 3 of them found the ring, and exactly 15 stay without a range. The old test made 23 or more of them founders, so its excess was not one of concurrent admissions. |
| No write was sent just after all clocks step back. | One is sent after each of six delays. It is applied, or refused with `clock_skew` and never applied. After 2 s it must be refused. |
| Any later term excused a rolled-back follower that kept its id. | Only if its leader was gone within 3 s of its start. |
| No mistaken grant met a running side without a leader. | A script has 8 such cases. Each must raise a dispute or advise `--restore`, and end with every row. Random runs still omit it. |
| The random runs held writes for 0.4 s only. | Half of the groups hold them for the longest period. |

Three later changes stay. A stopped older peer is named until its roster entry expires, because every peer now learns of it by gossip.
The fuzzer's operator confirms no restored voter that lacks entries, and the simulator rolls back no group's voters all together: both are outside the fault model, and have scripts of their own.
