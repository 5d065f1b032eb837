# The recovery rules under an independent test

Grants, disputes, confirmed elections and the stall rule were reasoned, modelled and simulated by their authors. This is a test on real processes by someone who wrote none of them.
It found no lost write, no stale or silently incomplete answer and no dead end. It found one trap in `--keep`, and three misleading messages. All four are fixed.

## Method

Each peer had its own network namespace, boot id, runtime directory and institution. Rings had 3 to 16 peers, 1 to 3 ranges and 1,500 to 3,000 initial rows.
A power cut was SIGKILL, a new boot id and no watermark, so unsynced writes survived. Partitions dropped packets. Operators used only the commands, and followed `status`, `/readyz` and the errors.

The recorder and the checker of `tests/faults` ran in 32 of 41 runs, on 183,000 calls, and reported no violation. Five of the 41 ran only 0.5.0, for comparison.
Where an administrator discards a side on purpose, the checker got only the kept side's calls, or the final listing was compared with each side's acknowledged rows.

## Promises and results

| Promise | What was tried | Result |
|---|---|---|
| No operator alone gives up a peer | A cut-off learner, a cut-off leader, and a cut-off minority after a reboot: 20 runs of `recover`, with `--yes`, `--allow-empty`, `--minority`, `--keep` and `--give-up` | All refused. All peers were ready at most 3.7 s after the partition ended. |
| A confirmed election loses nothing | Power cuts of 3, 5 and 11 peers with voters missing, repeated before those returned; also in partitions and handoffs, and from a learner | No loss. The command took 4 to 12 s. |
| `--trust-disk` needs no operator | 3 power cuts with 2 of 5 voters missing | Resumed each time |
| A given-up majority with `--trust-disk` is disputed | It returned behind a firewall, and took writes | It served its old data, as documented. Dispute at first contact. |
| A fence never silently empties a serving group | Grants for a learner, a minority and the rest of the ring, under write load; the partition ended during or after the 22 s | Every peer reported the dispute. Where it was timed, that took at most 1.1 s. |
| A dispute outlasts restarts, and `--keep` ends it | Power cuts of some or all peers; either side kept; the disputing side stopped; 5 random partitions of a ring with moving ranges | The kept side's writes and all undisputed keys survived. |
| Rivals stop until an operator chooses | 2 against 2 voters; two groups that emptied each other's range | As promised, but see the trap below |
| `--restore` undoes a recovery | After an empty restart and a new split, under load; after a `--keep` for each side | The copy's rows returned. The replaced group's other keys kept their writes. |
| A grant covers one plan | Replayed twice; expired; for another exchange; stale in 3 ways; 7 edited requests; the request passed as a grant; its peer crashed midway | All refused, and a new grant worked. An unrelated leave and join did not void a grant. |
| A stall or a clock step gives no wrong answer | SIGSTOP for 20 s of 1, 3 and all voters; 9 wall clock steps of 20 s to an hour on 1 to 5 voters | No violation. With a dead voter as well, `recover` was needed, as documented. |
| An unlinked watermark is restored | All files, and then all runtime directories | Restored within 8 s. A crash of 3 voters in between needed no operator. |
| A copied exchange directory founds no second ring | 6 attempts with `cluster up` | All refused. One that raced the first founding was stopped by the watermark's lock, not by the ticket. |
| A half-upgraded ring has 0.5.0's guarantees | 2 peers of 0.5.0: two power cuts, two granted recoveries and a dispute | No loss. With a voter missing, 2 upgraded voters of 5 cannot confirm an election, so that needed a grant. |

## The trap

Two groups were partitioned, and each restarted the other's range empty. `status` then advised `recover --keep PEER`. That form chose one side for both ranges, and so an empty restart for one of them.
The plan for the administrator said that the range "reverts to the copy on h9", of 1,029 descriptors, and does without one of 854. It named no empty range, and needed no `--allow-empty`.
About 45% of the rows would have gone to quarantine. Only the list that `recover` prints without `--keep` showed it.

| Option | Verdict |
|---|---|
| Count each copy's rows in the disputed keys | It needs a new survey field, and a busy emptied side can still be the larger one. |
| Choose the full copy of each range automatically | The peers would choose between sides again. |
| Let only `--keep PEER:START` prefer an emptied copy | Chosen. The plain form prints the list, in which the emptied side is marked. |

On real processes, the plain form is now refused. A repeat whose script misread the list then named the emptied copy explicitly: 713 of 1,560 rows went to quarantine, and `status` reported it.

The messages: in a dispute, `status` also advised restarting voters or declaring them lost. The list gave a whole copy's count without its keys, so an emptied side looked like the fuller one (2,303 against 1,284).
After a power cut, `recover` on a peer of another range asked for a grant, although an election on a member sufficed.

## Ordinary events

Five peers under load, with 0.5.0 and the new code run alternately, 3 times each. Other rings shared the 4 cores, most heavily in the third pair. No event needed an operator.

| Seconds until writes succeed | 0.5.0 | New |
|---|---|---|
| Rolling reboots of all 5, in total | 32 to 35 | 17 to 42 |
| A power cut from which all return | 10.5 to 19.1 | 9.3 to 15.6 |
| A lost site with the leader and another voter | 2.9 to 3.6 | 2.9 to 3.5 |
| SIGSTOP of all for 20 s | 0.2 to 1.3 | 0.2 to 2.2 |
| SIGSTOP of 3 voters for 20 s | 0.2 to 1.5 | **3.9 to 6.0** |
| A laptop's suspend, as a step of both clocks (1 run) | 0.2 | 0.5 |
| The same with a dead voter (1 run) | 3.7 | 3.7 |

The stalled majority is slower because it now takes new ids and holds a recovery election. That is the price of treating a stall as a possible memory snapshot.

Staggered shutdowns of 5 and 7 peers resumed 12.7 and 12.6 s after the start. Rolling reboots of 7 peers at intervals of 1 s and 4 s needed no operator either.

## Wrong guesses

- A staggered shutdown would shrink a group to 3 slots, which then needs an operator. It does not: a dead voter keeps its slot until a learner replaces it.
- Churn in another range would void a grant while the administrator reads it. A leave and a join did not.

## Not tested

Memory snapshots, restored disks, lost unsynced writes, failed disks with `--give-up`, one-way partitions, delays between regions, rings of over 16 peers, and the founding ticket with `bootstrap`.
By reading, a grant whose plan extends a live group is void once that group changes its leader or range. How often that happens in a large, busy ring was not measured.
