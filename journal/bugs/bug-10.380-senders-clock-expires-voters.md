# 10.380: the clock of the host that ran `bootstrap` later expired correct voters

- **Found by** an independent tester's script, in the second fix of [10.10](bug-10.10-snapshots-that-stay-undetected.md), before any release had it.
- **Symptom.** `bootstrap` ran with a clock that was 30 s slow. Later 3 voters rebooted, one of them crashed, and the other 2 returned. Those lost their ids, so 4 of 5 voters served nothing.
- **Cause.** The group clock started at the sender's wall time. A leader whose electors have all rebooted [restarts it at its own](bug-10.381-rebooted-leader-restarts-group-clock.md), and the difference looks like a snapshot's age.
- **Fix.** Each offer reports its peer's clocks. If the voters' wall clocks agree, each voter gets an offset for its own monotonic clock, so neither the sender's clock nor the request's delay matters.
  Otherwise none gets one, and the first leader starts the clock, as in 0.6.0. So does the only founder of a recovery.

`survives_majority_reboot` runs that schedule with slow, fast and stepping wall clocks. The table counts the outages among those of 600 seeds that work without founders' clocks.

| The clock starts at | All 5 heard the first leader (178) | 2 never did (253) |
|---|---|---|
| The sender's time, wrong in half of the seeds | 100 | 165 |
| The median of the voters' | 9 | 58 |
| **Each voter's own, if all agree** | 0 | 30 |

The committed fuzzer starts all 5 in every seed. On the final code, 383 of 600 work without founders' clocks, and the three rows add 215, 8 and 0 outages.

- **Wrong guess.** The median seemed no worse than a random first leader, and it did end 27 outages. But the first slot campaigns at once, at the founding and after a reboot, so its error usually cancels itself.
- **Cost.** The 30 remain: founders that were down from before the first leader until after the reboot now suffer 10.381 like any other voter. They look exactly like restored ones, so every fix of 10.10 has that cost.
  By reading, so does a step of all wall clocks between the offers and the first leader.
- **Tests.** `test_founders_keep_their_ids_if_the_other_three_reboot_and_elect_a_leader`, `test_founder_clocks_add_no_outage_with_slow_fast_or_stepping_wall_clocks`.
