# Simulator checks were narrowed after failing runs

**Found by** a model reading the history. A second model, which had written none of them, restored or tested each.
No restored check found a wrong answer or a loss.

| Narrowing | Now | Evidence |
|---|---|---|
| A rollback excused reads in all groups, and any disk ever damaged justified it | It excuses its group's keys only, and only damage since a voter's admission counts | Campaign A: 400 of 400 pass, with 82 checks of a rollback. Two self-tests. |
| Four kinds of run were no longer drawn | `--extra-faults excess_damage` lifts those limits, and checks everything but convergence | Campaign B: 400 of 400 pass. 284 end with an unready peer. Two seeds run in `test_seeds.py`. |
| The liveness check skipped a ring that split as the fault began | The skip is gone. `isolated.skipped` counts runs in which the faulty machine held too many voters beforehand | Campaign C: 400 of 400 pass, 53 of them skipped |
| Founders always got an operator's restart with `--join` | In half of the runs they name each other, as in the manual, and get no help. Nor do they after a successful `bootstrap` | Campaign C |
| Topology tests turned off dials to seeds | One case leaves them on | `test_only_leaders_open_links_when_they_gossip_with_seeds` |
| The outgrown-range test stopped keeping the record stale | It did hide a fault, the loop of joining and leaving | A backoff fixed it, tested in `test_capacity.py` |
| Timing tests repeat after 429, and convergence waits for shedding to end | Kept | [The 429 was reproduced](bug-7.4-listing-after-restart.md). `test_goodput_is_kept_under_overload_and_shedding_ends_with_it` checks that shedding ends. |
| The leave test turns the balancer on | Kept | Only the scripts' mock can turn it off. |
| Probes are bounded for each range, not in total | Kept | The test asserts the rate that the manual states, with all ranges down too. |

With `python -m tests.simulation --seeds 1..400 --rows 30`, and `F=wipe,wipe_and_reboot,blackout_and_wipe,clone,empty_clone,replace,power_loss,crash,blackout,partition`:

- A: `--peers 3 --rate 2 --fault-gap 1 --faults $F,rollback,corruption,move,old_backup`
- B: `--peers 4 --rate 2 --fault-gap 2 --faults excess_damage,$F`
- C: `--rate 1 --duration 2 --faults bootstrap_crash --isolated-faults crash,pause,hanging_disk,full_disk,idle_firewall,closed_port,cpu_throttle`

**Limits.** A and B have one range, so only a self-test covers the restriction to a group's keys. The seeds that first failed no longer
replay, and nobody counted how often each of the four kinds, or a split at the fault's start, occurred. A split that has passed its probe of
the founders just before their machine fails could still fail the liveness check. A founder without `--join` that stored nothing in a
failed `bootstrap` may still need a restart with that option, which its status says.

**Later narrowings**, read by another model.

| Narrowing | Now | Evidence |
|---|---|---|
| The liveness check skipped a run whose staggered crash killed 3 voters of a group that had just split off | It hid no fault. The crash spares that group's third voter, and the check runs | Seed 1135 at eb4b497 passes with the check |
| The simulated operator would have recovered 5 voters with 2 lost disks, a waiting ring in which one group had all voters, and any stuck group beside those | It recovers only a group of 3 that lost 2 disks, or a suspended ring in which every group lacks a voter | 160 runs with 3 and 5 peers pass, with 47 such recoveries. It still takes a peer's word that it was stopped. |
| The test of steady traffic tried seeds until one ring was clear of the balancer's limit | It runs the original seed and one more. A handoff must directly follow a range over the documented limit, only one may occur, and 120 s without any must follow | See below |

That test flipped because a range can settle a few rows below the limit, and the workload briefly deletes rows elsewhere, which lowers the mean. In 2 of 12 seeds the excess
rose from 242 and 230 rows to over 250. One shift followed, and no other for about 5 minutes. That is the documented rule, and no oscillation.

Two scripted faults wrongly expected service without an operator. In seed 300065, the leader appended a write after `rival_recoveries` had compared the logs; it now compares them after the first recovery.
In seed 203258, `memory_snapshot` took a second voter of a group that still listed a destroyed one; it now runs `recover` if, and only if, no majority is left.

A third model read these changes, and tightened two. The test of steady traffic did not observe the 5 s after a shift began, and now counts the steps of one handoff.
`memory_snapshot` passed `--keep`, and would have recovered a stuck group whose rolled-back voter still had its id; it now does neither.
