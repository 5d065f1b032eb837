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
