# Safety mutations passed the tests

**Found by** a model reviewing the code, which removed 26 safety rules one at a time. The unit, simulation and
compatibility tests missed 6. The review described seven cases, and each now has a test.

**Cause.** Each rule sits on a second path beside a tested one. The product was right, and is unchanged.

| Mutation | Test that fails under it | Failure |
|---|---|---|
| Seal does not raise the target's request floor | `test_target_refuses_requests_whose_records_the_source_lost` | An expired deletion is applied |
| A leased read that waited for a commit drops its claim | `test_leased_read_that_waits_for_a_commit_carries_its_claim` | No claim |
| A batch reply drops its claim | `test_batch_on_hosts_whose_clocks_stopped_is_refused` | The oracle reports a stale value |
| The survey ranks logs by index before term | `test_a_later_term_is_preferred_to_a_longer_log` | The deposed leader's copy is chosen |
| The ranking of copies does the same | The same | The same |
| A reply on another link completes a call | `test_third_peer_cannot_answer_a_call` | The third peer's value is returned |
| A link stays open after the local ring id diverges | `test_frame_in_flight_from_another_ring_is_not_delivered` | The frame is delivered |
| Any current root may sign a root update | `test_only_the_newest_root_can_sign_the_next_update` | The update is accepted |

The review's patches were not kept, so the mutations were rebuilt from its cases. Each was applied to the source, and its test
was seen to pass before and to fail after. The tests add about 2 s.

**Conditions added since 0.4.0.** Each new `if`, filter and operand of `and` or `or` in `raft`, `replica`, `membership`, `recovery` and `coordinator` was wrapped in a switch
that forces it, and that records which tests it could affect: 1,121 in all. The tests were those packages' unit tests and the simulator's, without real processes.

| Mutations | Noticed before | Noticed with the new tests |
|---|---|---|
| 221 that a test reaches, chosen for their bearing on safety | 142 | 180 |
| 194 that no test reaches | 0 | 63 |

The other 706 were not run. A mutation got 25 s of the quickest tests that reach it, so 35 of the 79 survivors did not meet all of them. No new test found a fault of the product.
Most conditions of `QuarantineCleaner`, which deletes copies, had no test. The remaining survivors are mostly defaults, checks for None, and conditions of availability.

**The safety conditions that this left** got tests on simulated peers or real classes. Each mutation was applied to a copy of the source.

| Condition | Test | Mutations noticed |
|---|---|---|
| A rival fork stays closed after a restart | `test_rival_fork_stays_closed_after_restarts_without_the_other_side` | 2 of 2 |
| The versions of a snapshot's receiver and source | `test_transfer_versions.py` | 4 of 4 |
| The version checks of a write's scope | `test_scope_versions.py` | 5 of 5 |
| The format upgrade at a new configuration | `tests/compatibility/test_rollback.py`, which lacked only a replica that is created with entries | 3 of 3 |
| When `settle_conflicts` starts a recovery | `test_settlement_start.py` | 7 of 10 |
| `_Contest`, for chains of rival recoveries | `test_rival_chains.py`, with the package's other unit tests | 14 of 20 |

The last of these found [lost writes](bug-8.126-settled-side-loses-restored-writes.md), which are fixed.

Nine mutations pass those tests. In `settle_conflicts`: a settlement that has finished, a replica that changed during the delay, and a group that is not void;
`can_settle_rivals` or `is_lossless` still checks each plan. In the ranking: the three filters of `own_side`, two checks for a repeated copy, and the fallback to a missed copy.
The model of chains has one range, and no handoffs, forks, interrupted runs or fences of release 0.4.
