# Release 0.6 against its targets

Every run behind [docs/performance.md](../docs/performance.md) that no other file records, the worse ones included. Unless stated, the machine is a 32-core AMD EPYC VM with
Python 3.11 that ran only these benchmarks. Independent rings ran at the same time on separate cores, and shared one disk. Values in a cell are in the order of the runs.

## One large range

`benchmarks/large_range.py --rows 5000000` on 10 cores, beside the runs of the next section. Release 0.5.0 had 1M rows on 6 cores, so its ratios are per row. No answer was wrong or missed.
The first column is an earlier build, with 4 peers on 4 cores of a machine at a load average of 25 to 55.

| | Earlier | 62d7b287 | 0.5.0 |
|---|---|---|---|
| Memory a row after the load, bytes | 195 | 200; 191 | |
| Peak in a merge | 266 | 255; 258 | |
| Peak in a restart; of a joiner | ; 170 | 192, 192; 171, 171 | ; 973, 971, 1,022 |
| Disk a row, bytes: after the load; peak in a merge | 536; 662 | 705, 711; 818, 808 | |
| Restart, s | 2.2 | 1.3; 2.4 | 6.5; 4.6; 4.9 |
| A joiner's copy, s | 17 | 9.8; 8.8 | 23.2; 21.4; 25.5 |
| MB received after 60 s away; by a peer that stayed | 32; 34 | 18.7, 18.8; 19.5, 19.5 | |
| Query p99, ms: cached; uncached; in a merge | 8.4; 11.5 | 4.8, 4.5; 8.1, 7.3; 9.5, 19.1 | |
| Lookup by source, median ms | 6.8 | 5.9; 5.7 | 11.3; 9.7; 10.6 |
| Longest stall, ms; most CPU in one | 106; 74 | 39, 46; 24, 25 | |

Field indexes account for the larger disk figure. The stalls with the most CPU flush the write buffer while a restarted peer catches up; the stall of 46 ms had 5.5 ms of CPU.

**A third run lost a peer.** Its process had exited by the end of the load, and the script deleted the log. The script now prints such a log, with `faulthandler` on.
Four loads of 1.2M rows into 4 peers did not reproduce it, with the stall detector sampling ten times as often. Nor did 25 s of compression with shared dictionaries in 4 threads.
No peer exited in the next three runs, so the cause is unknown.

Those three ran at the same time at 43f00f84, on 8 cores each. No answer was wrong or missed.

| | |
|---|---|
| Memory a row after the load; peak in a merge, bytes | 192, 191, 201; 251, 253, 250 |
| Disk a row; peak in a merge | 706, 705, 706; 817, 810, 813 |
| Restart; a joiner's copy, s | 1.6, 1.6, 1.7; 13.9, 20.1, 13.7 |
| MB received after 60 s away; by a peer that stayed | 18.8, 18.7, 18.8; 19.5, 19.4, 19.5 |
| Query p99, ms: cached; uncached; in a merge | 4.6, 5.1, 4.9; 8.0, 7.7, 7.2; 102, 98, 74 |
| Lookup by source, median ms | 3.2; 3.3; 3.0 |
| Longest stall, ms: in a merge; otherwise | 152, 121, 117; 38, 45, 29 |

The stalls in merges had under 10 ms of CPU, and were in `try_read_at`. So a read with `RWF_NOWAIT` can block while the disk is saturated, here by 12 merging peers.

**The lookup's time was a pause.** We had guessed that it grew with the number of segments. But with 1M rows it took 2.0 ms alone and 4.8 ms beside queries, and that of an absent source only 1.4.
A listing paused for queries after each slice of 256 rows, also after a page of one row. Now a page of less than a slice does not pause.

## One range for 5 minutes

`benchmarks/range_ceiling.py`, 5 peers and the client on 8 cores. Both releases ran at the same time, and swapped cores in the second run. Every acknowledged row was stored.

| | 0.5.0 | 62d7b287 |
|---|---|---|
| Batches of 5,000: rows a second | 16,266; 16,250; 16,316 | 61,166; 63,266; 65,400 |
| In the slowest 10 s | 3,000; 2,500; 3,000 | 46,000; 52,500; 45,000 |
| CPU a row, µs | 80; 72; 69 | 86; 77; 74 |
| Rows at the end; MiB a peer | 5.0M; 994 | 19.0M; 4,249 |
| Single writes a second | 1,894; 1,997; 1,939 | 3,102; 2,956; 3,247 |
| In the slowest 10 s | 0; 0; 0 | 2,139; 2,386; 2,264 |
| CPU a write, µs | 1,407; 1,350; 1,342 | 738; 771; 713 |

That is 3.9 and 1.6 times, against targets of 5 and 2. We had expected 6 for batches, from 78,900 rows a second over 60 s and the 13,200 that 0.5.0 had on another machine.

## Overload and failures

`benchmarks/peak_faults.py` at 43f00f84, beside the three large ranges. The peers had 4 of 32 cores, so their host was never busy enough for [the later hedge](delegation.md).
[Earlier runs](overload-and-failures.md) have release 0.5.0.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Sustainable queries a second | 3,517 | 4,045 | 4,652 |
| In time at 2x; at 5x | 115%; 71% | 132%; 70% | 96%; 36% |
| Leader killed: p99; missed | 60 ms; 0.00% | 59 ms; 0.00% | 123 ms; 0.14% |
| Lease holder paused | 61 ms; 0.00% | 24 ms; 0.00% | 42 ms; 0.00% |
| Both paused | 83 ms; 0.03% | 25 ms; 0.00% | 66 ms; 0.03% |

The run with the highest ramp did worst. A share above 100% means that the ramp ended early, so the other two runs probably flatter the result.

## Words and wide vectors

1,038,766 package summaries, of which 925,255 are distinct, on a 32-core Xeon. `benchmarks/text_search.py --duration 15` with 20 peers in 4 ranges. No query missed, and none of 2,400 checked answers was wrong.

| p50; p99; CPU a query, ms | 300 vector queries a second | 50 in words |
|---|---|---|
| 77f648c7, on 12 cores at a load average of 35 to 76 | 305; 3,411; 32 | 32; 69; 33 |
| 67d5a30e, on 32 otherwise idle cores: first stages | 10; 85; 14 | 47; 109; 63 |
| Second | 300; 3,826; 42 | 38; 68; 52 |
| Third | 40; 653; 37 | 38; 93; 52 |

At 42 ms a query, the mean peer uses 63% of the one core that it can use. Why the CPU of a query tripled within one run was not isolated. The virtual machine's clock jumped by over 2 minutes during that run, so its host may be the cause.

`benchmarks/wide_search.py` at a load average of 70, as the median of 5 passes in ms of CPU: 6.44 (5.97 to 6.85); 5.2 with 32 queries a pass; 3.9 and 2.63 with a radius. faiss flat took 41.1, so the ratio is 0.16.
Qdrant Edge took 50.6 for an exact search, and 1.06 with HNSW at a recall of 97.0%. No Qdrant server was measured.

## Query rate and CPU on 1,000 peers

`benchmarks/one_machine.sh` at 67d5a30e and at 0.5.0, with 12.5M rows, `SAMPLE_SIZE=100000`, one load generator for both, and `STAGE_OPTIONS="--warmup 3 --duration 10 --check 300"`.
Its step `queries` was edited to run 1,000 (`embedding`) or 3,000 (`topics`) queries a second twice, and then 10 as the idle level. The columns ran in this order, once each. No checked answer was wrong.

Six runs of a fifth of the size would have taken as long. We rejected them: writes and hedges now depend on how busy the whole host is, which rings pinned to a few cores do not reproduce, and a hot topic needs 50 ranges.

| | `topics`, 0.5.0 | `topics`, now | `embedding`, 0.5.0 | `embedding`, now |
|---|---|---|---|---|
| Most cores stolen in a stage | 1.8 | 3.8 | 0.02 | 0.03 |
| Start, s; load, rows a second | 52; 56,500 | 115; 62,700 | 57; 61,700 | 64; 89,600 |
| PSS after the load, MiB: mean; largest; mean at the end | 77; 101; 73 | 87; 169; 81 | 77; 100; 72 | 87; 148; 81 |
| First stage with writes: query p99; write p99; cores | 7.2 ms; 16 ms; 14.3 | 177 ms; 22.7 s; 26.6 | 11 ms; 17 ms; 12.1 | 114 ms; 16.4 s; 21.9 |
| Two more at peak load: query p99; write p99, ms | 7.0, 6.8; 16, 14 | 7.3, 6.9; 90, 901 | | |
| Cores for queries alone; idle | 7.70, 7.03; 1.83 | 6.24, 6.90; 2.46 | 9.21, 10.52; 2.08 | 7.03, 6.94; 1.95 |
| CPU a query, ms | 1.96; 1.74 | 1.27; 1.49 | 7.2; 8.5 | 5.1; 5.1 |
| Peers contacted: mean; p99 | 2.4; 8 | 1.9; 8 | 14.6; 31 | 11.4; 24 |
| Highest rate under 300 ms; the next, and its misses | 6,000; 7,000, 0.95% | 9,000; 10,500, 3.7% | 1,250; 1,500, 2.8% | 3,000; 3,500, 5.1% |
| Hot topic: busiest peer over the mean; p99 | | 4.66; 10 ms | | |

[rates.csv](../benchmarks/results/rates.csv) has every rate. The high idle level of the second column flatters its CPU a query: with 0.5.0's, the ratio is 0.86 instead of 0.74.
Presorted `cKDTree` took 1.01, 1.00 and 1.07 ms a query on `topics`, and 13.6, 13.1 and 14.3 on `embedding`, on one thread.

**The first stage was a surprise.** In both runs, writes took over 15 s just after the ring had settled, and were normal a stage later. The peers used 10 more cores than usual, so merges and index builds were probably
still running on the one disk. That was not isolated.

## The CPU of writes

`benchmarks/group_writes.py --seconds 15` and `bulk_load.py`, with both releases at the same time on 8 cores each. The host was not busy, so writes had their short hold.

| ms of CPU a second, beside 120 queries | 0.5.0 | 59856bd6 | Ratio above 0.5.0's queries |
|---|---|---|--:|
| Only the queries, first stage | 146; 151; 145 | 171; 180; 171 | |
| The same, last stage | 140; 151; 135 | 161; 185; 164 | |
| 25 single writes | 444; 406; 407 | 355; 355; 345 | 0.77 |
| 500 single writes | 4,058; 3,836; 3,928 | 1,247; 1,236; 1,209 | 0.28 |
| 1/50 of the re-harvest | 520; 444; 436 | 354; 248; 258 | 0.40 |

| µs of CPU a bulk realistic row | 0.5.0 | 59856bd6 | Ratio |
|---|---|---|--:|
| 5 copies of 500,000 | 260; 231; 233 | 196; 180; 177 | 0.77 |
| 20 copies of 250,000 | 879; 721; 756 | 614; 563; 557 | 0.75 |

The queries alone, on one range of 50,000 rows with k = 2, cost a fifth more than in 0.5.0. [We had blamed](write-batching.md#against-release-050) merges after the load, but the last stage shows it too. The cause was not isolated.
