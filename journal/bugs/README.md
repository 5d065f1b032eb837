# Bugs

Each file gives how the bug was found, its cause and its fix. [Known issues](../../docs/known-issues.md) lists those that are open.

- 1.1 [Two empty disks elected a replaced voter](bug-1.1-replaced-voter-elected.md)
- 1.2 [Old disks won a fork](bug-1.2-old-disks-win-fork.md)
- 1.3 [Old disks form a second group](bug-1.3-old-disks-form-second-group.md)
- 1.4 [A returning peer's recovery reverts a healthy range](bug-1.4-rival-recoveries.md)
- 1.5 [`recover` takes a failed disk for an empty one](bug-1.5-failed-disk-taken-for-empty.md)
- 1.6 [`recover` ignores an older survivor](bug-1.6-older-survivor-ignored.md)
- 1.7 [`recover` restores only one interval of a copy](bug-1.7-second-interval-restarts-empty.md)
- 1.8 [Survivors give up their copies while the new group has one](bug-1.8-survivors-give-up-copies.md)
- 1.9 [`recover` on a peer that missed a root replacement](bug-1.9-recover-after-root-replacement.md)
- 1.10 [Revoked peers forgot it at a restart](bug-1.10-revoked-peers-forget.md)
- 1.11 [A majority that returns after `recover` serves old data](bug-1.11-returning-majority.md)
- 1.12 [One host's clock counted twice](bug-1.12-one-clock-counts-twice.md)
- 1.13 [After `recover`, a retry of a lost write undoes a later one](bug-1.13-retry-of-lost-write.md)
- 1.14 [A fence or revocation was not stored on a full disk](bug-1.14-gossip-state-on-a-full-disk.md)
- 1.15 [A damaged copy counted until its peer restarted](bug-1.15-damaged-copy-counts.md)
- 1.16 [A voter resumed from a memory snapshot kept its id](bug-1.16-memory-snapshot.md)
- 2.1 [Overlapping updates left a source no descriptor](bug-2.1-overlapping-updates.md)
- 2.2 [Rows from a reused buffer were stored wrongly](bug-2.2-reused-row-buffer.md)
- 2.3 [A repeated deletion by source deleted a later registration](bug-2.3-source-deletion-repeat.md)
- 2.4 [A late first copy of a deletion by source deleted newer registrations](bug-2.4-late-source-deletion.md)
- 2.5 [A write started after its deadline](bug-2.5-write-after-deadline.md)
- 2.6 [Commands reported success for state on 2 disks](bug-2.6-success-on-two-disks.md)
- 2.7 [A batch was sent after Ctrl-C and `settle_writes`](bug-2.7-batch-after-interrupt.md)
- 2.8 [`settle_writes` missed a task that was just cancelled](bug-2.8-cancelled-task.md)
- 2.9 [`delete_source` forgot a lost attempt](bug-2.9-forgotten-source-deletion.md)
- 2.10 [`settle_writes` succeeded without cancelling](bug-2.10-settled-without-proof.md)
- 2.11 [A proxy's error page hid an applied write](bug-2.11-proxy-error-page.md)
- 2.12 [A proxy's retry hid an applied deletion](bug-2.12-proxy-retry.md)
- 2.13 [The portal example deleted a dataset behind a 301](bug-2.13-portal-redirect.md)
- 2.14 [A deletion ignored its body](bug-2.14-ignored-body.md)
- 2.15 [Invalid UTF-8 selected another source](bug-2.15-invalid-utf8-parameter.md)
- 3.1 [An interrupted Parquet export was a valid, short file](bug-3.1-parquet-footer.md)
- 3.2 [`export` dropped rows after a short write](bug-3.2-short-write.md)
- 3.3 [SIGHUP left an export without its failure marker](bug-3.3-export-sighup.md)
- 3.4 [A truncated text backup restored](bug-3.4-truncated-backup.md)
- 3.5 [A JSON null erased a published value](bug-3.5-null-erases-field.md)
- 3.6 [Null markers replaced titles in rows with exported ids](bug-3.6-null-in-exported-row.md)
- 3.7 [A file that was rewritten during `sync` lost a source](bug-3.7-rewritten-file.md)
- 3.8 [A CSV backup by 0.3.0 was refused or changed](bug-3.8-old-csv-backup.md)
- 3.9 [The backslash escapes of a database dump were published](bug-3.9-backslash-escapes.md)
- 3.10 [`12,500` was published as 12.5](bug-3.10-thousands-separator.md)
- 3.11 [R's `NA` replaced a title](bug-3.11-r-missing-value.md)
- 3.12 [A title lost its opening quotation mark](bug-3.12-opening-apostrophe.md)
- 3.13 [A pause in a non-blocking pipe ended `import -`](bug-3.13-non-blocking-input.md)
- 3.14 [The counts of all publishers were stale](bug-3.14-stale-counts.md)
- 3.15 [A repeated JSON key dropped a condition](bug-3.15-repeated-key.md)
- 3.16 [Filters rounded large numbers with a fraction](bug-3.16-rounded-numbers.md)
- 3.17 [The page's comparisons omitted numbers stored as text](bug-3.17-page-comparisons.md)
- 3.18 [The page searched for another topic](bug-3.18-page-topic.md)
- 3.19 [The page made false statements](bug-3.19-page-statements.md)
- 3.20 [`init --sample` did not end on tied rows](bug-3.20-fit-with-ties.md)
- 3.21 [An interrupted `sync` refused every repetition](bug-3.21-sync-repetition.md)
- 3.22 [A run within its quota stopped half applied](bug-3.22-quota-half-applied.md)
- 3.23 [`import` failed at a low write rate](bug-3.23-low-write-rate.md)
- 3.24 [A catalog's own id of 96 characters marked an export](bug-3.24-catalog-id.md)
- 3.25 [`init --sample` refused an importable file](bug-3.25-sample-options.md)
- 4.1 [A reused Idempotency-Key froze all peers of a range](bug-4.1-reused-key-freezes-range.md)
- 4.2 [One large record blocked handoffs](bug-4.2-large-record-blocks-handoff.md)
- 4.3 [One publisher's keys expired everyone's new writes](bug-4.3-future-keys-expire-writes.md)
- 4.4 [A key from a fast clock halved the retention](bug-4.4-record-evicted-early.md)
- 4.5 [Deletions of absent ids filled the disk reserve](bug-4.5-deletions-fill-reserve.md)
- 4.6 [A publisher could cancel another's write](bug-4.6-cancel-other-publishers-write.md)
- 4.7 [Inspection requests stalled a peer](bug-4.7-inspection-stalls-peer.md)
- 4.8 [Chunks of one byte stalled a peer](bug-4.8-small-chunks-stall-peer.md)
- 4.9 [One client's filters made a peer refuse plain queries](bug-4.9-filters-on-new-fields.md)
- 4.10 [A revoked token wrote through an open request](bug-4.10-revoked-token-slow-body.md)
- 4.11 [`revoke --publisher` from a backup missed a token](bug-4.11-revoke-publisher-from-backup.md)
- 4.12 [An institution's `renew` left it on the old root](bug-4.12-institution-not-moved.md)
- 4.13 [A peer of `Polar` escaped the revocation of `polar`](bug-4.13-institution-name-case.md)
- 4.14 [A short timeout disabled the quota and the rate](bug-4.14-quota-short-timeout.md)
- 4.15 [A retired key could still sign revocations](bug-4.15-retired-key-signs-revocations.md)
- 4.16 [A new peer or ring accepted revoked tokens](bug-4.16-new-peer-accepts-revoked-tokens.md)
- 4.17 [Successive revocations stopped a range](bug-4.17-revocation-stops-range.md)
- 4.18 [`--finish` through an unjoined peer locked the administrator out](bug-4.18-finish-via-unjoined-peer.md)
- 4.19 [A root replacement locked out peers and backups](bug-4.19-root-replacement-lockouts.md)
- 4.20 [An unsaved renewal counted as done](bug-4.20-renewal-not-saved.md)
- 4.21 [One batch exceeded the burst, and its debt blocked a new token](bug-4.21-write-rate-debt.md)
- 4.22 [Root's `renew` took `authority.json` from its owner](bug-4.22-renew-changes-owner.md)
- 4.23 [A malformed token caused an internal error](bug-4.23-malformed-token.md)
- 5.1 [No handoff of 8 MB completed at 10 Mbit/s](bug-5.1-handoff-on-slow-links.md)
- 5.2 [One failed thread start ended the disk thread](bug-5.2-thread-limit.md)
- 5.3 [A failed background task was only logged](bug-5.3-failed-background-task.md)
- 5.4 [With uvloop 0.21, a timed-out dial aborted the peer](bug-5.4-uvloop-double-close.md)
- 5.5 [A peer that rejoined its group kept each old copy in memory](bug-5.5-rejoin-memory-leak.md)
- 5.6 [A returning voter never caught up](bug-5.6-returning-voter-never-catches-up.md)
- 5.7 [A range did not fit an empty disk of the same size](bug-5.7-replacement-disk-never-fits.md)
- 5.8 [One peer's outage merged two ranges for good](bug-5.8-merge-beyond-capacity.md)
- 5.9 [An aborted merge left its target refusing registrations](bug-5.9-aborted-merge-blocks-registrations.md)
- 5.10 [Quarantined copies keep survivors from rejoining](bug-5.10-quarantine-blocks-rejoin.md)
- 5.11 [A peer near its memory limit joined and left in a loop](bug-5.11-join-and-leave-loop.md)
- 5.12 [Two groups of under 5 voters never merged](bug-5.12-small-groups-never-merge.md)
- 5.13 [`recover` never finishes beside a group of under 3](bug-5.13-recover-beside-small-group.md)
- 5.14 [A repair merge retried a dead neighbour without end](bug-5.14-merge-retries-dead-neighbour.md)
- 5.15 [An impaired learner stopped the repair of its group](bug-5.15-impaired-learner-blocks-repair.md)
- 5.16 [A split gave a range to `--no-vote` peers](bug-5.16-no-vote-peers-get-a-range.md)
- 5.17 [The leader was never demoted for the spread](bug-5.17-leader-blocks-spread.md)
- 5.18 [Reads waited for dead clock witnesses](bug-5.18-reads-wait-for-dead-witnesses.md)
- 5.19 [A relay without routes hid a healthy range](bug-5.19-relay-hides-range.md)
- 5.20 [An upgrade after a rollback left no leader](bug-5.20-upgrade-after-rollback.md)
- 5.21 [A peer stayed "receiving a range" in seed 50120](bug-5.21-seed-50120.md)
- 5.22 [A diskless, cut-off voter could leave too early](bug-5.22-diskless-voter-leaves-early.md)
- 5.23 [A starved voter that won an election stalled writes](bug-5.23-starved-voter-wins-election.md)
- 5.24 [With two `leave` commands, a peer left and rejoined in a loop](bug-5.24-two-leave-commands.md)
- 5.25 [A dead range raised no alert after a restart of all peers](bug-5.25-dead-range-raises-no-alert.md)
- 5.26 [Adopted keys take no writes while the source has no majority (open)](bug-5.26-handoff-blocks-healthy-range.md)
- 5.27 [Two waits that safety needs (partly open)](bug-5.27-waits-after-power-cuts-and-fast-clocks.md)
- 6.1 [`cluster down --delete` deleted unrelated logs](bug-6.1-foreign-logs.md)
- 6.2 [A failed `cluster up` deleted a running cluster's watermarks](bug-6.2-foreign-watermarks.md)
- 6.3 [`LocalCluster.start_peer` dropped added peers](bug-6.3-forgotten-peers.md)
- 6.4 [`--safe-to-stop` passed, and the range then refused registrations](bug-6.4-safe-to-stop-low-space.md)
- 6.5 [`leave` in a container was killed before it reported success](bug-6.5-leave-in-container.md)
- 6.6 [One `like` failed its whole batch](bug-6.6-batch-lookups.md)
- 6.7 [Batches and counts waited for an unrelated write](bug-6.7-unrelated-write.md)
- 6.8 [A filter on 3 list fields was always refused](bug-6.8-list-indexes.md)
- 6.9 [Batches read every duplicate of a vector](bug-6.9-duplicate-vectors.md)
- 6.10 [A busy ring reported an outage, and a cut-off peer an overload](bug-6.10-overload-as-outage.md)
- 6.11 [HTTPS cut off a slow reader](bug-6.11-https-slow-reader.md)
- 6.12 [A read on a half-closed connection got no response](bug-6.12-half-closed-connection.md)
- 6.13 [Valid requests were refused as invalid](bug-6.13-valid-requests-refused.md)
- 6.14 [The client did not fail over](bug-6.14-client-failover.md)
- 6.15 [A batch started after another had failed](bug-6.15-batch-after-failure.md)
- 6.16 [`delete` printed no result if one id failed](bug-6.16-delete-prints-nothing.md)
- 6.17 [After a periodic deletion, each handoff moved one row](bug-6.17-periodic-deletion.md)
- 6.18 [A restarted peer did not predict the radius](bug-6.18-prediction-after-restart.md)
- 6.19 [Under overload, responses come long after `timeout_ms`](bug-6.19-late-refusals.md)
- 6.20 [Balancing stalled after a dissolved relocation, and moves peers without need](bug-6.20-balancer-stalls-and-moves.md)
- 6.21 [3 hanging disks of 5 were not named, and saturated hosts might lose voters](bug-6.21-hanging-majority-and-saturation.md)
- 6.22 [A client could not be passed to worker processes](bug-6.22-client-pickling.md)
- 6.23 [The documents contradicted each other](bug-6.23-contradictory-documents.md)
- 7.1 [Safety mutations passed the tests](bug-7.1-surviving-mutations.md)
- 7.2 [The random workloads lacked updates, cancellations and counts](bug-7.2-random-workloads.md)
- 7.3 [Simulator checks were narrowed after failing runs](bug-7.3-narrowed-simulator-checks.md)
- 7.4 [A listing lacked acknowledged rows after a restart](bug-7.4-listing-after-restart.md)
- 7.5 [Simulator workers were replaced to hide a leak](bug-7.5-simulator-leak.md)
- 8.1 [One upgraded peer of five could not return to 0.4.0](bug-8.1-rollback-refused.md)
- 8.2 [One empty disk elected a learner of a recovered group](bug-8.2-recovered-one-voter-fork.md)
- 8.3 [`sync` removed a field of a re-embedded topic](bug-8.3-moved-topic-field.md)
- 8.4 [An export omitted a source that was updated meanwhile](bug-8.4-export-during-update.md)
- 8.5 [A repeated option was dropped](bug-8.5-repeated-option.md)
- 8.6 [A failed command left its write pending](bug-8.6-command-leaves-unknown-write.md)
- 8.7 [One timestamp had several spellings](bug-8.7-timestamp-spellings.md)
- 8.8 [A repeated key in JSON Lines published its last value](bug-8.8-repeated-key-in-row.md)
- 8.9 [Two overlapping `bootstrap` commands founded two rings](bug-8.9-overlapping-bootstraps.md)
- 8.10 [Some Python values were sent as others](bug-8.10-misencoded-values.md)
- 8.11 [A slow generator timed out `AsyncClient`'s batches](bug-8.11-async-slow-generator.md)
- 8.12 [With labels V1 to Vn, `v1` named two axes](bug-8.12-numbered-axis-labels.md)
- 8.13 [Text was refused as a tar archive](bug-8.13-text-as-tar.md)
- 8.14 [A joining peer installed a truncated snapshot](bug-8.14-truncated-snapshot-installed.md)
- 8.15 [The balancer ignored protocol versions](bug-8.15-balancer-ignores-versions.md)
- 8.16 [`export --output /dev/stdout` damaged its output](bug-8.16-dev-stdout.md)
- 8.17 [The portal example ignored `publisher`](bug-8.17-portal-ignores-publisher.md)
- 8.18 [A later `bootstrap` founded a second ring of a running exchange](bug-8.18-second-ring.md)
- 8.19 [A reissued peer lost its institution](bug-8.19-reissued-peer-loses-institution.md)
- 8.20 [`--finish` succeeded without a replacement](bug-8.20-finish-without-replacement.md)
- 8.21 [A replacement from a backup ended an institution's tokens](bug-8.21-finish-from-backup.md)
- 8.22 [`leave` never ended on a peer that no range fits](bug-8.22-leave-without-fitting-range.md)
- 8.23 [A replica answered a read after it had failed to apply an entry](bug-8.23-read-after-failed-apply.md)
- 8.24 [A peer of 0.4.0 rejoins an upgraded group](bug-8.24-older-release-rejoins.md)
- 8.25 [SIGHUP during the first `cluster up` left an unusable directory](bug-8.25-hangup-during-cluster-up.md)
- 8.26 [A handoff gave scoped records to an absent 0.4.0 member](bug-8.26-scoped-records-reach-old-member.md)
- 8.27 [A full range refused real deletions](bug-8.27-full-range-refuses-real-deletions.md)
- 8.28 [Old idempotency keys saturated a leader](bug-8.28-old-keys-stall-leader.md)
- 8.29 [A range that was full by memory never split](bug-8.29-full-memory-never-splits.md)
- 8.30 [Filters refused a float printed with 17 digits](bug-8.30-filter-with-17-digits.md)
- 8.31 [A repeated sync was refused for removing a field](bug-8.31-repeated-sync-field-check.md)
- 8.32 [A text dump's escapes were decoded incompletely](bug-8.32-dump-escape-order.md)
- 8.33 [A whole dump was refused as a truncated export](bug-8.33-forced-quotes-as-truncation.md)
- 8.34 [A text dump's title lost its quotation marks](bug-8.34-dump-loses-quotation-marks.md)
- 8.36 [A recovered group refuses its survivors of the previous release](bug-8.36-recovered-group-refuses-older-survivors.md)
- 8.37 [A fenced member frees its disk space only after a timeout](bug-8.37-cleaner-waits-on-closed-replica.md)
- 8.38 [A filter missed the float32 values of a DataFrame](bug-8.38-frame-float32-misses-filter.md)
- 8.39 [A key within its timeout got `request_expired`](bug-8.39-young-key-expired.md)
- 8.40 [`import` failed against 3 peers of 0.4.0](bug-8.40-import-to-old-small-ring.md)
- 8.41 [The page could not search for text that resembles a long number](bug-8.41-page-long-number-text.md)
- 8.42 [Two bootstraps of disjoint peers founded two rings](bug-8.42-concurrent-disjoint-bootstraps.md)
- 8.43 [The administrator's revocation missed an institution's tokens](bug-8.43-administrator-revokes-institution-publisher.md)
- 8.44 [Queued inspection requests took a peer's memory and connections](bug-8.44-queued-inspection-requests.md)
- 8.45 [A brief thread limit ended a peer](bug-8.45-thread-shortage-ends-peer.md)
- 8.46 [One partitioned voter lets a returning majority serve old data (a limit)](bug-8.46-partitioned-voter-passes-fence-check.md)
- 8.47 [A leader refused its own writes after a wall clock had been corrected](bug-8.47-writes-late-after-clock-correction.md)
- 8.48 [A row above a proxy's body limit blocks the client's later writes](bug-8.48-oversized-row-blocks-client.md)
- 8.49 [An export to `/dev/fd/N` replaces the file behind the descriptor](bug-8.49-export-to-descriptor-path.md)
- 8.50 [Gzip data is refused if a non-blocking pipe pauses after its first byte](bug-8.50-gzip-first-byte-in-pipe.md)
- 8.51 [`settle_writes` in a forked child cancels a running write of its parent](bug-8.51-forked-child-cancels-parent.md)
- 8.52 [A checkpoint of a damaged log discarded the intact state in memory](bug-8.52-checkpoint-closes-damaged-replica.md)
- 8.53 [An upgraded second group ignores the current voters of 0.4.0](bug-8.53-upgraded-fork-ignores-older-voters.md)
- 8.54 [The last willing voter of a group could not leave](bug-8.54-last-willing-voter-cannot-leave.md)
- 8.55 [`--no-vote` peers kept a range after the other peers had left](bug-8.55-no-vote-peers-keep-a-range.md)
- 8.56 [`status` reported no leaderless range while every range was down](bug-8.56-status-with-empty-map.md)
- 8.57 [Peers stay closed for a rival fork whose voters of 0.4.0 keep serving](bug-8.57-rival-of-live-older-group.md)
- 8.58 [A filter misses a large float that is printed with extra digits](bug-8.58-large-float-misses-filter.md)
- 8.59 [A wrong URL prefix made a stored descriptor look absent](bug-8.59-wrong-url-prefix.md)
- 8.60 [One overloaded range failed the other queries of a batch](bug-8.60-batch-round-overload.md)
- 8.61 [The web page got 500 without a free file descriptor](bug-8.61-page-without-descriptor.md)
- 8.62 [`cluster down` missed the peers of a concurrent command](bug-8.62-cluster-down-ignores-lock.md)
- 8.63 [A returning leader admitted a publisher's quota again](bug-8.63-returning-leader-quota.md)
- 8.64 [Refused writes used up the quota while a range was down](bug-8.64-refused-rows-use-quota.md)
- 8.65 [`revoke --publisher` missed a token from a directory with undelivered revocations](bug-8.65-revocation-misses-higher-epoch.md)
- 8.66 [A brief lack of memory stopped the disk thread for good](bug-8.66-thread-start-hangs.md)
- 8.67 [A settlement dropped the writes that a side took before its own `recover`](bug-8.67-settlement-drops-writes-before-recover.md)
- 8.68 [A cancelled deletion by source still deleted](bug-8.68-cancelled-source-deletion.md)
- 8.69 [A resent deletion by source reported that nothing was deleted](bug-8.69-resent-source-deletion.md)
- 8.70 [A proxy that forwards `Connection` passed for a direct connection](bug-8.70-forwarded-connection-header.md)
- 8.71 [One `clock_skew` blocked a source in the portal example](bug-8.71-portal-after-clock-skew.md)
- 8.72 [A returning recovered peer reverted a range during an upgrade (partly open)](bug-8.72-rival-recovery-during-upgrade.md)
- 8.73 [A nested value was erased without `--remove-field`](bug-8.73-nested-null.md)
- 8.74 [A filter missed a float32 that pandas had widened](bug-8.74-widened-float32.md)
- 8.75 [One client's batches made replicas refuse all others](bug-8.75-batches-take-all-views.md)
- 8.76 [The page omitted years beside a date bound](bug-8.76-page-date-bounds.md)
- 8.77 [Large invalid queries were priced as plain ones](bug-8.77-invalid-queries-priced-as-plain.md)
- 8.78 [A write that raised `ClockSkewError` took effect later](bug-8.78-clock-skew-refusal.md)
- 8.79 [A signal during a command's cancellation hid the unknown write](bug-8.79-interrupted-settlement.md)
- 8.80 [An aborted split during an upgrade ended healthy 0.4.0 peers](bug-8.80-aborted-split-ends-old-peers.md)
- 8.81 [After a restart, `status` and `revoke` used the last checkpoint's members](bug-8.81-members-of-the-last-checkpoint.md)
- 8.82 [`recover --keep PEER` kept the other side's copy](bug-8.82-keep-counts-quarantined-copy.md)
- 8.83 [A replacement peer skipped the group that could not write](bug-8.83-replacement-skips-unwritable-group.md)
- 8.84 [An export stopped listing while a source was still hidden](bug-8.84-export-omits-hot-source.md)
- 8.85 [A struct's member was erased if another got a value](bug-8.85-struct-member-erased.md)
- 8.86 [The page put the year 2016 before 2016-01-01](bug-8.86-page-first-day-bound.md)
- 8.87 [Regularly quoted TSV was refused](bug-8.87-regular-quoting-refused.md)
- 8.88 [Two leaving voters passed the leadership back and forth](bug-8.88-leaving-voters-swap-leadership.md)
- 8.89 [A batch with a large k timed out among duplicate vectors](bug-8.89-large-k-ties-time-out.md)
- 8.90 [An interrupted first `cluster up` hung, or left an unusable directory](bug-8.90-second-signal-aborts-cleanup.md)
- 8.91 [`LocalCluster.start_peer` saved outdated pids](bug-8.91-start-peer-saves-stale-pids.md)
- 8.92 [A leader that was throttled by pauses stalled writes](bug-8.92-throttled-leader-stalls-writes.md)
- 8.93 [`leave` was killed in a container that pipes the peer's log](bug-8.93-leave-killed-beside-pipeline.md)
- 8.94 [A short outage during an upgrade ended all 0.4.0 peers](bug-8.94-short-outage-ends-old-peers.md)
- 8.95 [`--finish` locked out an institution that had run `renew`](bug-8.95-finish-certifies-and-retires.md)
- 8.96 [`--finish` misreported whether the old keys were retired](bug-8.96-forced-finish-not-delivered.md)
- 8.97 [`revoke --publisher` claimed that a peer of 0.4.0 enforced it](bug-8.97-publisher-revocation-on-old-peers.md)
- 8.98 [A restored directory reissued a peer without its institution](bug-8.98-backup-reissues-without-institution.md)
- 8.99 [Root's commands created logs that the directory's owner could not append to](bug-8.99-root-owns-new-log.md)
- 8.100 [A retry reported a written row as not written](bug-8.100-retry-of-applied-row-refused.md)
- 8.101 [One publisher's old keys stalled the retries of others](bug-8.101-scan-queue-blocks-others.md)
- 8.102 [A restarted peer cached empty landmarks of its own range](bug-8.102-landmarks-from-unreplayed-log.md)
- 8.103 [A closed standard stream gave a traceback, or discarded an export](bug-8.103-closed-standard-stream.md)
- 8.104 [`recover` ignored a copy that returned while it waited](bug-8.104-returning-copy-during-recovery.md)
- 8.105 [`recover` took a peer with a slow disk for a lost one](bug-8.105-slow-disk-taken-for-lost-peer.md)
- 8.106 [A late close_notify truncated an HTTPS response](bug-8.106-late-close-notify-resets.md)
- 8.107 [A late half-close disconnected a slow reader](bug-8.107-late-fin-truncates-response.md)
- 8.108 [A client that reconnects for each request got other clients refused](bug-8.108-reconnecting-client-overloads.md)
- 8.109 [`recover --allow-empty` ignored a copy that was retained during its wait](bug-8.109-retained-copy-during-recovery.md)
- 8.110 [A whole group that resumed gave stale answers before it asked any other peer](bug-8.110-whole-group-returns.md)
- 8.111 [Several short pauses outlasted a recovery](bug-8.111-consecutive-pauses.md)
- 8.112 [The refusal of a token from the 0.4.0 command gave advice that never worked](bug-8.112-old-command-token-advice.md)
- 8.113 [An old watermark of 0.3.0 made an outdated directory trusted](bug-8.113-legacy-watermark-outranks-newer.md)
- 8.114 [Eight clients' batches took all of a replica's views](bug-8.114-several-clients-take-all-views.md)
- 8.115 [A returning majority with peers of 0.4.0 gave stale answers](bug-8.115-returning-majority-during-upgrade.md)
- 8.116 [A root replacement locked out an institution's 0.4.0 commands](bug-8.116-retirement-locks-out-old-command.md)
- 8.117 [`leave` returned before the peer's exit if the container's own script ran it](bug-8.117-leave-returns-early-in-container-script.md)
- 8.118 [A write whose timeout was too short blamed the leader](bug-8.118-short-timeout-blames-the-leader.md)
- 8.119 [A closed standard error failed the file commands](bug-8.119-closed-stderr-fails-file-commands.md)
- 8.120 [Durations by DuckDB and fastparquet were published as other values](bug-8.120-parquet-durations-misread.md)
- 8.121 [A failed `fsync` in a WAL checkpoint was ignored](bug-8.121-checkpoint-fsync-ignored.md)
- 8.122 [A link closed as idle during a long call](bug-8.122-long-call-closed-as-idle.md)
- 8.123 [A peer without a group exited when its disk failed](bug-8.123-disk-failure-while-joining-ends-peer.md)
- 8.124 [A member deleted its copy if its fence was lifted while it closed](bug-8.124-overridden-fence-deletes-copy.md)
- 8.125 [The probe of a full disk deleted the reserve for fences and revocations](bug-8.125-failed-value-write-spends-reserve.md)
- 8.126 [A second settlement discarded writes that the first had restored](bug-8.126-settled-side-loses-restored-writes.md)
- 8.127 [Fastparquet's missing and categorical durations were published as other values](bug-8.127-fastparquet-missing-duration.md)
- 8.128 [`delete_source` cancelled no old unknown writes of other sources](bug-8.128-source-deletion-skips-cleanup.md)
- 8.129 [A pause with a failed disk skipped the fence check](bug-8.129-pause-with-failed-disk-skips-fence-check.md)
- 8.130 [A retained copy was deleted while some of its keys had no owner](bug-8.130-retained-copy-deleted-before-later-handoff.md)
- 8.131 [A newer quarantined copy hid a retained one](bug-8.131-newer-copy-hides-retained-copy.md)
- 8.132 [A peer that lacked space deleted a copy with entries that its group had lost](bug-8.132-cleaner-deletes-copy-with-lost-entries.md)
- 8.133 [A retained copy kept a survivor from rejoining](bug-8.133-retained-copy-blocks-rejoin.md)
- 8.134 [A rewrite that kept the modification time was not seen](bug-8.134-rewrite-keeps-modification-time.md)
- 8.135 [A compressed export lost bytes after a short write](bug-8.135-gzip-short-write.md)
- 8.136 [Pauses of a whole host made its leaders hand over](bug-8.136-host-pauses-cause-handovers.md)
- 8.137 [A duration's value depended on its unit](bug-8.137-timedelta-unit.md)
- 8.138 [A missing timestamp and a VARIANT were published as their storage](bug-8.138-parquet-nat-and-variant.md)
- 8.139 [The page compared dates with words, and times by their spelling](bug-8.139-page-date-comparison.md)
- 8.140 [A range that waited for `recover` raised no alert](bug-8.140-fenced-range-raises-no-alert.md)
- 8.141 [`revoke --via` a peer of a replaced ring succeeded](bug-8.141-revocation-via-replaced-ring.md)
- 8.142 [UTC timestamps did not order within a second](bug-8.142-timestamp-order.md)
- 8.143 [An offset's seconds were dropped](bug-8.143-offset-seconds.md)
- 8.144 [A withdrawal ended an export while a source was still hidden](bug-8.144-export-withdrawal-masks-source.md)
- 8.145 [A member of a struct within a Parquet map was erased](bug-8.145-struct-in-map.md)
- 8.146 [Behind a proxy, a full range's refusal blocked the client's deletions](bug-8.146-full-range-blocks-deletions-behind-proxy.md)
- 8.147 [Commands printed part of their output, and exited with 0](bug-8.147-command-output-short-write.md)
- 8.148 [Overlapping `revoke --peer` commands all passed the guard](bug-8.148-overlapping-revocations.md)
- 8.149 [A duration as a bound compared as text](bug-8.149-duration-bound.md)
- 8.150 [A repeated label lost a metadata value](bug-8.150-repeated-label.md)
- 8.151 [The page understated the total while ranges were down](bug-8.151-page-total-while-down.md)
- 8.154 [`delete_many` reported descriptors that it had deleted as absent](bug-8.154-deleted-flags-after-413.md)
- 8.155 [Against peers of 0.4.0, a `sync` within its quota stopped half applied](bug-8.155-sync-near-quota-on-old-peers.md)
- 8.156 [A Decimal in a filter missed the equal value from a Parquet file](bug-8.156-decimal-filter.md)
- 8.157 [A late registration undid a later deletion by source](bug-8.157-late-registration-revives-source.md)
- 8.158 [After a brief forward step of the clocks, deletions by source kept failing](bug-8.158-source-undeletable-after-clock-step.md)
- 8.159 [The first upgraded peer never rejoined a group whose voters had changed](bug-8.159-upgraded-peer-ignores-changed-group.md)
- 8.160 [A large `gather` of `AsyncClient` calls failed on a healthy ring](bug-8.160-async-gather-collapse.md)
- 8.161 [An expired certificate was blamed on another exchange](bug-8.161-expired-certificate-advice.md)
- 8.162 [A returning member without room for a snapshot blocked every `recover`](bug-8.162-member-without-room-blocks-recover.md)
- 8.163 [Keys restarted empty beside a running peer whose failed disk had them](bug-8.163-failed-disk-of-live-member-ignored.md)
- 8.164 [A restarted group gave empty landmarks](bug-8.164-landmarks-after-group-restart.md)
- 8.165 [`recover` told a peer without disk space to found a group](bug-8.165-holder-without-room-founds-group.md)
- 8.166 [A BigInt in a vector blocked its source in the portal example](bug-8.166-portal-bigint.md)
- 8.167 [A mapping that is no `dict` was read as its keys](bug-8.167-mapping-as-vector.md)
- 8.168 [`leave` timed out without a cause](bug-8.168-leave-timeout-without-cause.md)
- 8.169 [A peer that could load its replica from a full disk exited](bug-8.169-start-on-full-disk-exits.md)
- 8.170 [A route could change its group without a new revision of the map](bug-8.170-route-owner-revision.md)
- 8.171 [An empty peer adopts the id of a replaced ring](bug-8.171-empty-peer-joins-replaced-ring.md)
- 8.172 [A handoff's room check ignored deduplication records](bug-8.172-room-check-ignores-records.md)
- 8.173 [A retained copy can use a live range's disk reserve](bug-8.173-retained-copy-uses-reserve.md)
- 8.174 [A stopping peer closed a new connection under its request](bug-8.174-stop-closes-opening-connection.md)
- 8.175 [`revoke --peer` counted a voter that had just lost its disk](bug-8.175-revoke-counts-empty-voter.md)
- 8.176 [`gt` missed a list that held its bound](bug-8.176-gt-misses-timestamp-lists.md)
- 8.177 [A `datetime64` filter missed the equal value that 0.4.0 had stored](bug-8.177-datetime64-filter-misses-old-rows.md)
- 8.179 [A split by writes could divide a publisher's source markers](bug-8.179-write-split-divides-markers.md)
- 8.180 [A late registration survived `delete --publisher`](bug-8.180-late-registration-after-purge.md)
- 8.181 [Each overdue registration scanned all of its publisher's source markers](bug-8.181-marker-listing-scans-all.md)
- 8.182 [`recover` failed for an unreadable quarantined copy, and named neither its peer nor its directory](bug-8.182-unreadable-quarantine-unnamed.md)
- 8.183 [`recover` chose a later term that lacked acknowledged writes](bug-8.183-recover-ignores-diverged-copy.md)
- 8.184 [A peer exited at its start on a disk without free inodes](bug-8.184-full-inodes-exit.md)
- 8.185 [Two metadata keys with the same text lost a value](bug-8.185-colliding-metadata-keys.md)
- 8.186 [An interrupted disk probe kept 2 MiB for good](bug-8.186-interrupted-disk-probe-keeps-space.md)
- 8.187 [Calls in progress reopened a closed `AsyncClient`](bug-8.187-calls-outlive-close.md)
- 8.188 [The probes of new peers disturbed a ring that many joined](bug-8.188-probes-slow-mass-join.md)
- 8.189 [`replace-root --finish` failed after it had retired the root](bug-8.189-finish-loses-connection.md)
- 8.190 [A peer with a copy exited if it could not store its control socket's name](bug-8.190-control-socket-error-exits.md)
- 8.191 [Keys that became equal inside a container lost a value](bug-8.191-nested-colliding-keys.md)
- 8.192 [An empty peer carried a replaced ring's fences into the new ring](bug-8.192-fences-of-replaced-ring.md)
- 8.193 [A line break in a MySQL dump disabled the check for escapes](bug-8.193-mysql-escaped-line-break.md)
- 8.194 [`in` with a pandas date column missed the dates that 0.4.0 matched](bug-8.194-date-series-filter.md)
- 8.195 [`recover` never restored a quarantined copy that had an unfinished handoff](bug-8.195-quarantined-copy-with-handoff.md)
- 8.196 [A downgraded peer waited without a message](bug-8.196-downgraded-peer-waits-silently.md)
- 8.197 [Calls that had sent nothing yet outlived `close`](bug-8.197-close-misses-starting-calls.md)
- 8.198 [A late line break truncated a plain HTTP response](bug-8.198-stray-bytes-reset.md)
- 8.199 [A settlement dropped acknowledged writes to the keys of an interrupted handoff](bug-8.199-rival-handoff-interval.md)
- 8.200 [Two whole files were refused as failed exports](bug-8.200-whole-file-called-failed-export.md)
- 8.201 [A rival that was marked as a settlement was ignored for other keys](bug-8.201-settlement-ignored-for-other-keys.md)
- 8.202 [`recover --keep PEER` restored the other listed copy](bug-8.202-keep-restores-other-copy.md)
- 8.203 [The quarantined copy of a group that merged away is never deleted (open)](bug-8.203-merged-group-copy-never-deleted.md)
- 8.204 [A rolled-back member kept running, and wrote with the old rules](bug-8.204-rolled-back-member-keeps-running.md)
- 8.205 [A late registration survives `sync`](bug-8.205-late-registration-after-sync.md)
- 8.206 [A peer without a ring kept a replaced ring excluded for good](bug-8.206-ringless-peer-keeps-replacement.md)
- 8.207 [Readr's doubled quotation marks are published doubled](bug-8.207-readr-doubled-quotation-marks.md)
- 8.208 [JSON Lines from PostgreSQL's text `COPY` keep doubled backslashes](bug-8.208-postgresql-json-lines-backslashes.md)
- 8.209 [A Parquet time of day in UTC is published without `Z`](bug-8.209-parquet-time-loses-utc.md)
- 8.210 [The page's "starts with" missed numbers with an exponent](bug-8.210-page-prefix-misses-exponent.md)
- 8.211 [A pandas column with few distinct dates exceeded the list limit](bug-8.211-pandas-column-exceeds-list-limit.md)
- 8.212 [A 0.4.0 peer without a group wrote after the upgrade, and `status` omitted it](bug-8.212-groupless-older-peer-is-hidden.md)
- 8.213 [Rivals can wait for an operator although only one side has writes](bug-8.213-rival-group-quarantines-itself.md)
- 8.214 [`recover` missed a copy that returned at a new address while it waited](bug-8.214-moved-peer-missed-by-recover.md)
- 8.215 [`recover --keep A --keep B` discarded the copy that A was listed for](bug-8.215-keep-prefers-present-group.md)
- 8.216 [A settlement can leave a group of 2 that refuses writes](bug-8.216-settlement-leaves-two-voters.md)
- 9.1 [A former leader deleted committed entries when its id expired](bug-9.1-expired-leader-deletes-committed-entries.md)
- 9.45 [A silent host made healthy ranges partial](bug-9.45-silent-host-relay.md)
- 9.50 [Two earlier handovers kept a starved leader in its role](bug-9.50-earlier-handovers-keep-a-starved-leader.md)
- 9.51 [A learner moved between two groups for ever](bug-9.51-learner-moves-back-and-forth.md)
- 9.52 [A restored voter of 3 voted twice in one term](bug-9.52-restored-voter-of-three-votes-twice.md)
- 9.53 [A write stalls for over 10 s beside two workers behind an MTU black hole](bug-9.53-black-hole-with-two-workers.md)
- 9.54 [Two nearly full ranges shift the same rows back and forth](bug-9.54-rows-shift-back-and-forth.md)
- 9.55 [A range splits and merges again about every 40 s](bug-9.55-regrouping-merge-repeats.md)
- 10.1 [A restored leader of 3 voters lost acknowledged writes](bug-10.1-restored-leader-loses-writes.md)
- 10.2 [A lagging voter of 3 confirmed a restored leader](bug-10.2-restored-leader-serves-stale.md)
- 10.3 [Three restored voters confirmed each other's ids](bug-10.3-restored-majority-keeps-ids.md)
- 10.4 [A rolled-back leader refused the only intact log for good](bug-10.4-tombstone-at-invented-position.md)
- 10.5 [A former leader reported the term of entries that it had dropped](bug-10.5-last-term-after-dropped-entries.md)
- 10.6 [A restored voter drew the same new id twice](bug-10.6-restored-voter-repeats-new-id.md)
- 10.7 [A member without a group clock counted a restored voter in its polls](bug-10.7-poll-without-group-clock.md)
- 10.8 [A snapshot from before its id had heard a leader went unnoticed](bug-10.8-snapshot-before-first-leader.md)
- 10.9 [The holder of a forgotten write gave up its copy, and the range went on without it](bug-10.9-holder-of-forgotten-write-gives-way.md)
- 10.10 [Two memory snapshots inside the fault model stayed undetected](bug-10.10-snapshots-that-stay-undetected.md)
- 10.11 [One voter's stopped clock hid another's memory snapshot](bug-10.11-stopped-clock-hides-restored-voter.md)
- 10.12 [A recovery election without an acknowledged write blocked its range and `recover`](bug-10.12-recovery-election-blocks-recover.md)
- 10.13 [A clock that had lost 12 s hid a memory snapshot of 25 s](bug-10.13-short-clock-stop-hides-restored-voter.md)
- 10.14 [A leader's slow clock hid a memory snapshot](bug-10.14-slow-leader-hides-restored-voter.md)
- 10.15 [A delayed message hid a memory snapshot](bug-10.15-delayed-message-hides-restored-voter.md)
- 10.16 [One fast clock expired the ids of a bare majority](bug-10.16-fast-clock-expires-correct-voters.md)
- 10.17 [Drift during a long partition hides a memory snapshot](bug-10.17-drift-hides-restored-voter.md)
- 10.18 [A memory snapshot of a group's only voter is not detected](bug-10.18-snapshot-of-only-voter.md)
- 10.20 [The encoder's libraries reported to their vendors](bug-10.20-library-telemetry.md)
- 10.21 [Huggingface-hub 1.0 to 1.13 was allowed, and downloaded no model](bug-10.21-hub-version-downloads-nothing.md)
- 10.22 [A dataset without a description was withdrawn once another linked to it](bug-10.22-linked-dataset-withdrawn.md)
- 10.23 [Datasets in DCAT-US 3.0's sub-catalogs and series were withdrawn](bug-10.23-nested-data-json.md)
- 10.24 [Series made up the count of a short listing, and known sources ended the paging](bug-10.24-series-hide-short-listing.md)
- 10.25 [A catalog's first page passed as the whole](bug-10.25-unread-paging.md)
- 10.26 [Two datasets with one IRI became one descriptor](bug-10.26-repeated-iri-merges-records.md)
- 10.27 [A dataset that shifted between pages was missed, with exit code 0](bug-10.27-shifted-dataset-missed.md)
- 10.28 [One bad record refused a whole catalog](bug-10.28-one-record-refuses-catalog.md)
- 10.29 [Saved state blocked later harvests](bug-10.29-harvest-state-blocks-next-run.md)
- 10.30 [A failed probe for CKAN hid a document](bug-10.30-ckan-probe-hides-document.md)
- 10.31 [Harvested values were mapped by their shape](bug-10.31-harvested-values-misread.md)
- 10.32 [Schema.org's landing page was the source, although the dataset had an identifier](bug-10.32-landing-page-overrides-identifier.md)
- 10.33 [A raised token limit was ignored, and a model that needs a prompt was accepted](bug-10.33-model-settings-ignored.md)
- 10.34 [Two texts with one embedding refused a file](bug-10.34-equivalent-texts-refuse-file.md)
- 10.35 [`sync --text-column` exceeded its 400 MiB](bug-10.35-text-sync-memory.md)
- 10.36 [Linked pages cannot always prove, or disprove, an absence](bug-10.36-opaque-pages.md)
- 10.37 [A publisher's cancellation, after an administrator's, reported an applied write as prevented](bug-10.37-cancellation-after-an-administrators.md)
- 10.38 [A dataset that moved to a sub-catalog under `hasPart` was withdrawn](bug-10.38-linked-sub-catalog.md)
- 10.39 [`rel: next` in JSON-LD was neither followed nor a defect](bug-10.39-rel-next-in-json-ld.md)
- 10.40 [Copied records were merged, and valid ones counted as merged](bug-10.40-merged-records-by-guess.md)
- 10.41 [Datasets with their own landing pages became invalid for sharing an identifier](bug-10.41-shared-identifier.md)
- 10.42 [A nested reference by `@id` became a second source](bug-10.42-nested-reference-published-twice.md)
- 10.43 [CKAN's translations replaced correct keywords and organizations](bug-10.43-ckan-translations.md)
- 10.44 [A CKAN site that both changed and omitted packages had a live dataset withdrawn](bug-10.44-ckan-omits-and-changes.md)
- 10.45 [Repairing RDF/XML changed the XML literals of other records](bug-10.45-xml-repair-changes-literals.md)
- 10.46 [`sync` still withdrew joined or skipped rows, and refused a title row](bug-10.46-text-rows-by-guess.md)
- 10.47 [`sync` withdrew sources for a file that was cut in a truncated column](bug-10.47-cut-in-truncated-column.md)
- 10.48 [Restoring an incomplete export into an empty ring exited with 0](bug-10.48-partial-restore-exits-with-0.md)
- 10.49 [`query --fields title,year` returned no metadata, and no message](bug-10.49-fields-with-a-comma.md)
- 10.50 [A `words` filter or a stored text of combining marks stalled peers](bug-10.50-quadratic-normalization.md)
- 10.51 [`words` matched fragments of words](bug-10.51-words-split-at-marks.md)
- 10.52 [`words` differed between versions of Python](bug-10.52-words-depend-on-python.md)
- 10.53 [A filter with many alternatives held the members' event loops](bug-10.53-filter-work-charged-late.md)
- 10.54 [A `time` bound misread some stored times](bug-10.54-stored-times-misread.md)
- 10.55 [An administrator's cancellation reported an applied write as prevented](bug-10.55-administrator-cancellation.md)
- 10.56 [`register(text=...)` reported a stored descriptor as refused](bug-10.56-text-registration-error.md)
- 10.57 [An unproven export replaced a complete backup](bug-10.57-incomplete-export-replaces-backup.md)
- 10.58 [A proxy in another network namespace could pass for a direct connection](bug-10.58-connection-id-across-namespaces.md)
- 10.59 [The Python clients stored an infinity as null](bug-10.59-infinity-stored-as-null.md)
- 10.60 [Facets counted `[2]` and `[2.0]` apart](bug-10.60-facets-split-equal-numbers.md)
- 10.61 [334 timestamps exceeded the limit of 1,000 listed values](bug-10.61-timestamps-exceed-list-limit.md)
- 10.62 [The page compared `June` as text, and no period of years as a number](bug-10.62-page-compares-month-as-text.md)
- 10.63 [Three more steps on users' input were not linear](bug-10.63-superlinear-steps.md)
- 10.64 [The portal example never cancelled a registration of over 32 dimensions](bug-10.64-portal-skips-wide-cancellation.md)
- 10.65 [In Python, a date as a bound meant its midnight](bug-10.65-date-bound-is-midnight.md)
- 10.66 [`delete --publisher` deleted everything, and reported only a refusal](bug-10.66-purge-error-hides-deletions.md)
- 10.67 [The page's facets disagreed with its list](bug-10.67-page-facets.md)
- 10.71 [A partial `restore` with `--max-delete` can withdraw a source that has moved](bug-10.71-partial-restore-withdraws-moved-source.md)
- 10.72 [The repetition of an interrupted `sync` can need `--max-delete`](bug-10.72-repeated-sync-needs-max-delete.md)
- 10.73 [`import` and `sync` stop half applied at an institution's limit](bug-10.73-institution-limit-stops-a-run.md)
- 10.80 [A finished write retained its whole batch](bug-10.80-write-cycle-retains-batch.md)
- 10.81 [A restored entry peer applied writes that it had refused](bug-10.81-restored-entry-peer-applies-refused-write.md)
- 10.82 [Clients' rows on a slow link cost a range its leader](bug-10.82-rows-delay-raft-frames.md)
- 10.83 [A default `sync` from a slow site never saved a row](bug-10.83-batch-outlasts-its-attempt.md)
- 10.84 [The clients' refused writes filled the peers' downlinks](bug-10.84-clients-fill-downlinks.md)
- 10.85 [A lone `import` at its token's write rate failed after 40 s](bug-10.85-window-starves-batches.md)
- 10.86 [A bulk load delayed the same client's single writes by up to 28 s](bug-10.86-batches-delay-single-writes.md)
- 10.87 [A write with a short timeout asked no other URL after a 429](bug-10.87-short-write-skips-other-urls.md)
- 10.88 [Under congestion, a waiting write is refused after 37 s of its 60 s](bug-10.88-wait-ends-before-timeout.md)
- 10.100 [Valid requests took a peer far past its memory limit](bug-10.100-requests-exceed-memory.md)
- 10.101 [A brief shortage of memory made a voter delete its copy](bug-10.101-brief-shortage-deletes-copy.md)
- 10.102 [A slow joiner exhausted each leader's memory in turn](bug-10.102-slow-joiner-exhausts-leader.md)
- 10.103 [A handoff under `--max-bandwidth` blocked all batches of its range](bug-10.103-paced-handoff-blocks-batches.md)
- 10.104 [Unfinished request heads had no limit in total](bug-10.104-unfinished-heads-exceed-memory.md)
- 10.105 [A peer's capacity ignored its resource limits](bug-10.105-capacity-ignores-rlimits.md)
- 10.106 [A burst of queries on slow links started a collapse that outlasted it](bug-10.106-query-burst-collapses-slow-links.md)
- 10.120 [The leader recomputed only 16 ids of a write](bug-10.120-ids-were-sampled.md)
- 10.121 [Only the operator's own peer checked a recovery's grant](bug-10.121-grant-checked-by-one-peer.md)
- 10.122 [An administrator token lasted a year, and the guides saved tokens readable by all](bug-10.122-administrator-token-lifetime.md)
- 10.123 [A gateway that could not dial a leader kept its own quota account](bug-10.123-quota-account-split-by-a-failed-dial.md)
- 10.124 [Restarts and simultaneous joins exceeded `--max-peers`](bug-10.124-peer-limit-exceeded.md)
- 10.125 [A replaced ring forgot the institutions' changed limits](bug-10.125-replaced-ring-forgot-limits.md)
- 10.126 [A ring that was replaced from an early backup kept serving](bug-10.126-ring-replaced-from-a-backup-kept-serving.md)
- 10.127 [`replace-root --finish` locked out an institution that had not run `renew`](bug-10.127-finish-locked-out-an-institution.md)
- 10.128 [A revocation came late, or was delivered long after its check](bug-10.128-revocation-came-late.md)
- 10.129 [`renew` skipped workers and gateways, and a worker preferred a retired root](bug-10.129-renew-skipped-peers.md)
- 10.130 [A key that release 0.4.0 retired could sign revocations until the next replacement](bug-10.130-retired-key-could-revoke.md)
- 10.131 [Revoked voters that no informed peer reaches keep serving (partly open)](bug-10.131-revoked-majority-out-of-reach.md)
- 10.132 [A founder deleted unreadable rows that the grant did not state](bug-10.132-founder-deleted-unstated-rows.md)
- 10.140 [A recovery needed up to 2.4 times a peer's memory](bug-10.140-recovery-needed-twice-the-memory.md)
- 10.141 [`leave` removed the only peer with writes that the ring lacked](bug-10.141-leave-hid-lost-writes.md)
- 10.142 [One read error at a start quarantined an intact copy](bug-10.142-read-error-quarantined-intact-copy.md)
- 10.143 [A corrupt copy kept its peer from copying the range again](bug-10.143-corrupt-copy-blocked-its-replacement.md)
- 10.144 [A field index took the reserve, and a range no longer fitted its peers](bug-10.144-field-index-took-the-reserve.md)
- 10.145 [Without hard links, a range that fitted was never installed](bug-10.145-copy-without-hard-links.md)
- 10.146 [Repairs could close a replica or copy a range in vain, and restarts starved the scrub](bug-10.146-repairs-and-scrubs.md)
- 10.147 [`recover --restore` under load could stop the serving group and then refuse](bug-10.147-restore-under-load-stopped-its-range.md)
- 10.148 [Two false `lost_writes` alerts advised reverting a range](bug-10.148-false-lost-writes-without-a-write.md)
- 10.149 [After a recovery from a damaged copy, intact copies raised no alert, and were deleted](bug-10.149-no-alert-after-a-damaged-recovery.md)
- 10.150 [A damaged copy with the only instance of acknowledged writes was deleted](bug-10.150-damaged-copy-with-lost-writes-is-deleted.md)
- 10.151 [A bad sector in one quarantined copy disabled `lost_writes` and the cleaner](bug-10.151-read-error-disables-quarantine-checks.md)
- 10.152 [A departure that started before the quarantine passed the check of 10.141](bug-10.152-departure-before-the-quarantine.md)
- 10.153 [Deleting a corrupt copy freed no disk space](bug-10.153-deleted-copy-frees-no-space.md)
- 10.154 [A diverged copy without a later write advised a harmful `--restore`](bug-10.154-false-alert-for-a-diverged-copy.md)
- 10.160 [A gateway stayed down beside a healthy ring, and said that it was ready](bug-10.160-gateway-keeps-cut-off-partners.md)
- 10.161 [A gateway reported a ring without any leader as healthy](bug-10.161-gateway-reports-dead-ring-as-healthy.md)
- 10.162 [A cut-off host with workers raised no alert](bug-10.162-isolated-host-raises-no-alert.md)
- 10.163 [A worker that could not open its directory reported no fault](bug-10.163-worker-that-cannot-start-reports-no-fault.md)
- 10.164 [`peers` listed a killed gateway as up for 32 s](bug-10.164-lost-gateway-listed-as-up.md)
- 10.165 [Most peers' `status` omitted an older peer without a group](bug-10.165-older-gateway-omitted.md)
- 10.166 [The documented reload ended a container's restarts, and backups waited in memory](bug-10.166-deployment-files.md)
- 10.167 [An exchange with shortened vectors could not be refitted](bug-10.167-shortened-exchange-cannot-be-refitted.md)
- 10.168 [On 3 hosts with workers, `stop` waited for its whole timeout](bug-10.168-stop-waits-on-three-hosts.md)
- 10.169 [A stop grant did not follow its holder to another group](bug-10.169-stop-grant-stays-behind.md)
- 10.180 [The simulator queried a gateway whose seeds had all moved](bug-10.180-simulated-gateway-keeps-moved-seeds.md)
- 10.181 [After a handover for a slow uplink, another voter of the same host won](bug-10.181-leadership-returns-to-slow-host.md)
- 10.182 [`recover` does nothing while a range's voters run a fork of a merged group](bug-10.182-fork-hides-leaderless-range.md)
- 10.183 [A simulated disk limit left out a copy that had to stay](bug-10.183-simulated-disk-limit-omits-kept-copy.md)
- 10.200 [A false `lost_writes` alert after a power cut](bug-10.200-false-lost-writes-after-power-cut.md)
- 10.201 [`recover` founded a group from a damaged copy](bug-10.201-recovery-keeps-damaged-copy.md)
- 10.202 [A spent founding ticket returned after a power loss](bug-10.202-spent-ticket-returns.md)
- 10.203 [The stall detector ended its peer](bug-10.203-stall-detector-ends-peer.md)
- 10.204 [A peer that left during the model's download exited with 1](bug-10.204-stop-waits-for-download.md)
- 10.205 [No peer started with conda-forge's zstandard](bug-10.205-zstandard-build.md)
- 10.206 [The supervisor still crashed if connections arrived during a stop](bug-10.206-supervisor-crashes-during-stop.md)
- 10.207 [The key commands failed on a file system without hard links](bug-10.207-keys-need-hard-links.md)
- 10.208 [`sync` withdrew sources for a file that was cut in an ignored column](bug-10.208-sync-truncated-in-ignored-column.md)
- 10.209 [With `--text-column`, rows were joined, skipped or invented](bug-10.209-text-rows-not-recognized.md)
- 10.210 [`sync` kept a foreign vector, and deleted that of the text](bug-10.210-copied-text-digest.md)
- 10.211 [Grouped integers were published as fractions](bug-10.211-grouped-integers-as-fractions.md)
- 10.212 [A false `lost_writes` alert after a recovery by 0.4.0 or earlier](bug-10.212-false-lost-writes-after-old-recovery.md)
- 10.213 [The founding ticket stays valid after a ring is founded elsewhere](bug-10.213-ticket-outlives-founding-elsewhere.md)
- 10.214 [`harvest` withdrew a dataset behind three more forms of link or total](bug-10.214-more-links-to-unread-datasets.md)
- 10.215 [`demo` sometimes ended with a partial answer](bug-10.215-demo-fails-after-kill.md)
- 10.216 [A diverged copy with a damaged segment raises no alert](bug-10.216-damaged-diverged-copy-has-no-alert.md)
- 10.220 [After slow calls, one silent member makes answers partial](bug-10.220-slow-calls-disable-hedging.md)
- 10.221 [One batch of texts blocks other clients' text queries](bug-10.221-text-batch-starves-clients.md)
- 10.222 [An overloaded range is reported as unreachable](bug-10.222-overload-reported-as-outage.md)
- 10.223 [A batch of wide queries runs on after its timeout](bug-10.223-wide-batch-outlives-timeout.md)
- 10.224 [Costly wide queries delay another client's cheap ones](bug-10.224-wide-outliers-starve-queries.md)
- 10.225 [Facets ignore `timeout_ms`](bug-10.225-facets-ignore-timeout.md)
- 10.226 [Overdue writes keep a leader overloaded](bug-10.226-overdue-writes-overload-leader.md)
- 10.227 [Many small batches starve another publisher's large one](bug-10.227-small-batches-starve-publisher.md)
- 10.228 [Updates of one key make the ring rebalance without end](bug-10.228-hot-key-rebalances-forever.md)
- 10.229 [Small rows fill one range while the ring has room](bug-10.229-small-rows-fill-one-range.md)
- 10.230 [`recover --restore` can leave a range with 2 voters](bug-10.230-group-of-two-stays-unwritable.md)
- 10.231 [A restart in a group of 3 exceeds `--max-peers`](bug-10.231-restart-in-group-of-three-exceeds-peer-limit.md)
- 10.232 [Joins around a change of leader can exceed `--max-peers`](bug-10.232-new-leader-forgets-peer-slots.md)
- 10.233 [A request that fits gets 413 during a merge](bug-10.233-request-too-large-during-merge.md)
- 10.234 [The log of a member with a slow disk exceeds its memory budget](bug-10.234-unsynced-entries-exceed-budget.md)
- 10.235 [A fast load fills a small range while the ring has room](bug-10.235-fast-load-fills-small-range.md)
- 10.236 [One slow member bounds a bulk load](bug-10.236-slow-member-bounds-load.md)
- 10.237 [No peer can join if every member's deduplication records are damaged](bug-10.237-damaged-records-block-joins.md)
- 10.238 [A large reply through a relay is requested several times](bug-10.238-relayed-reply-is-repeated.md)
- 10.300 [Writes wait for the lease of a leader that has resigned](bug-10.300-resigned-leader-keeps-lease.md)
- 10.320 [A batch leaves a blocked link a second late](bug-10.320-late-probe-of-bulk-write.md)
- 10.321 [A returning member makes admitted writes miss their deadline](bug-10.321-catch-up-makes-writes-unknown.md)
- 10.330 [After a bulk load, all members merge and write their tables at once](bug-10.330-simultaneous-merges.md)
- 10.331 [After a power cut, a voter with a small disk cannot store its leader's log](bug-10.331-elector-cannot-store-long-log.md)
- 10.360 [A removed holder of a forgotten write deleted its copy](bug-10.360-removed-holder-deletes-forgotten-write.md)
- 10.361 [A replaced ring answered for 3 s after it had learned of that](bug-10.361-replaced-ring-reads-under-lease.md)
- 10.362 [A peer answered from a mistaken recovery for seconds after the contact](bug-10.362-dispute-follows-fence-by-seconds.md)
- 10.380 [The clock of the host that ran `bootstrap` later expired correct voters](bug-10.380-senders-clock-expires-voters.md)
- 10.381 [A rebooted leader with another wall time expires correct voters](bug-10.381-rebooted-leader-restarts-group-clock.md)
- 10.400 [`recover` from standby members loses the last acknowledged writes (open)](bug-10.400-recovery-from-standby-loses-writes.md)
- 10.401 [A standby member that is cut off stays ready for longer (open)](bug-10.401-isolated-standby-stays-ready.md)
- 10.402 [No leader while only one voter, with a shorter log, reaches the others](bug-10.402-star-partition-has-no-leader.md)
- 10.403 [Near saturation, a ring with standby members refuses more queries](bug-10.403-saturated-readers-refuse-queries.md)
- 10.410 [`outcome_unknown` instead of `clock_skew` just after a clock correction](bug-10.410-unknown-outcome-instead-of-clock-skew.md)
- 10.411 [A leader whose round trips took over half a second never handed over](bug-10.411-leader-with-long-delay-stays.md)
- 10.412 [No ring forms if most founders are paused just after their offers](bug-10.412-founders-paused-after-their-offers.md)
- 10.414 [A lagging voter fills its disk with the leader's log, although a new copy would fit](bug-10.414-lagging-voter-fills-its-disk.md)
- 10.450 [A batch delayed other clients' filters at the entry peer](bug-10.450-batch-holds-admission-window.md)
- 10.451 [The clients gave up before a peer had loaded its encoder](bug-10.451-first-text-query-times-out.md)
- 10.452 [Filtered queries did not recover from an overload of the disk](bug-10.452-filters-collapse-on-slow-disk.md)
- 10.453 [One client's cache misses get every client refused](bug-10.453-disk-backlog-refuses-light-client.md)
- 10.470 [TLS handshakes turn a burst into a lasting outage](bug-10.470-handshakes-sustain-overload.md)
- 10.471 [Merges and checkpoints delay the log's syncs on a shared disk](bug-10.471-merges-delay-log-syncs.md)
- 10.472 [Retried reads sustain and outlast an overload](bug-10.472-read-retries-outlast-overload.md)
- 10.473 [Queries that wait for a disk sustain its overload](bug-10.473-cold-reads-sustain-overload.md)
- 10.474 [A leader hands over when clients fill its link](bug-10.474-reads-cause-handover.md)
- 10.475 [Overdue writes share no entry, and so deepen an overload](bug-10.475-overdue-writes-share-no-entry.md)
- 10.430 [On a full host, entry peers admit more queries than the readers can answer (improved, still open)](bug-10.430-entry-peers-admit-everything.md)
- 10.454 [A busy range's first selective filter gets 429](bug-10.454-first-filter-waits-for-index.md)
- 10.490 [A learner's departure changed whether the voters were spread](bug-10.490-learner-changes-spread-of-voters.md)
- 10.491 [A range with many writes filled while the ring had room](bug-10.491-writes-keep-full-range-from-shifting.md)
- 10.492 [Each stall of a group reversed the shifts of others](bug-10.492-stalls-reverse-shifts.md)
- 10.493 [Further cycles of voters, learners and rows](bug-10.493-voters-and-learners-cycle.md)
- 10.494 [Learners keep moving for a split that cannot happen](bug-10.494-impossible-split-moves-learners.md)
- 10.510 [After a lost response, a deletion by source reported that there was nothing to delete](bug-10.510-source-deletion-denies-its-deletion.md)
- 10.511 [A resumed harvest published cached records that the catalog no longer had](bug-10.511-resumed-harvest-publishes-old-pages.md)
- 10.512 [A Turtle response without a length that was cut once was harvested as complete](bug-10.512-cut-turtle-is-harvested-as-complete.md)
- 10.513 [The short end of an interval replaced the start's offset](bug-10.513-interval-end-becomes-an-offset.md)
- 10.514 [Behind a proxy with a small body limit, `sync` could never change rows](bug-10.514-lookup-is-not-split-after-413.md)
- 10.530 [The retry after a full disk consumed the reserve](bug-10.530-probe-consumes-reserve.md)
- 10.531 [A new peer exited because one leader could not reach it](bug-10.531-joiner-exits-for-one-leader.md)
- 10.532 [Workers that started on a full disk never used the freed space](bug-10.532-workers-keep-limit-of-full-disk.md)
- 10.533 [Commands found no peer while the first worker was down](bug-10.533-commands-need-first-worker.md)
- 10.534 [`renew` did not try the next `--via` after a disk error](bug-10.534-renew-does-not-fail-over.md)
- 10.535 [A disk that failed now and then raised no alert](bug-10.535-intermittent-disk-errors.md)
- 10.536 [A worker's warning named the first worker's quarantined copy](bug-10.536-quarantine-warning-names-wrong-directory.md)
- 10.537 [A failed timer that all requests share was only logged](bug-10.537-failed-timer-only-logged.md)
- 10.538 [On a phone, the page's selected values were off screen](bug-10.538-page-selection-off-screen.md)
- 10.539 [The first start after 0.5.0 holds the whole old log in memory](bug-10.539-start-holds-whole-log.md)
- 10.476 [Batches and facets do not recover from an overload](bug-10.476-costly-reads-do-not-recover.md)
- 10.477 [An overload of bulk writes wastes CPU, and makes outcomes unknown](bug-10.477-bulk-writes-waste-cpu.md)
- 10.478 [Reads on full links recover slowly](bug-10.478-reads-on-full-links-recover-slowly.md)
- 10.560 [A range needs a lagging voter that cannot hold it](bug-10.560-needed-voter-cannot-hold-range.md)
- 10.561 [A peer without space beside a quarantined copy gives its range no voter](bug-10.561-quarantined-copy-displaces-voter.md)
- 10.562 [No group admits an older peer that returns with an empty disk](bug-10.562-no-group-admits-older-empty-peer.md)
- 10.563 [An interrupted recovery leaves its range stopped until a new grant](bug-10.563-interrupted-recovery-needs-new-grant.md)
- 10.564 [Large replies and facets block a peer's event loop](bug-10.564-large-replies-block-event-loop.md)
- 10.565 [Clients that resend early can sustain an overload](bug-10.565-early-resends-sustain-overload.md)
- 10.566 [A re-harvest saturates 1,000 peers on one machine](bug-10.566-harvest-saturates-one-machine.md)
- 10.567 [Few credentials limit the ranges and their voters](bug-10.567-few-credentials-limit-ranges.md)
- 10.568 [One syntax error or remote `@context` refuses a whole catalog](bug-10.568-one-error-refuses-catalog.md)
- 10.569 [A first start and some builds of Python cost memory or CPU](bug-10.569-costs-of-compilation-and-python-build.md)
- 10.580 [A new institution's first peers joined before the leader knew `--max-peers`](bug-10.580-first-joins-precede-the-limit.md)
- 10.431 [After one stall, an entry peer refuses a light load for as long as the members' hosts are slow](bug-10.431-light-load-is-shed.md)
