# Workers: one host, one credential, many peers

A peer is one process, so a 64-core server gave one core, unless its operator kept 64 credentials, units and pairs of ports.
Those peers could also hold 2 or more votes of one group, so that two machines took all 3 copies of a write.

## One process for each range

| Option | Verdict |
|---|---|
| Several ranges in one process | Still one core |
| One replica, searched by several processes | Writes, leases and HTTP stay on one core, and it needs a table that processes share. Not built. |
| A supervisor of ordinary peers | Chosen. Consensus changes only in what counts as a distinct copy. |

## Ports

| Option | Verdict |
|---|---|
| Consecutive peer ports, and `SO_REUSEPORT` for HTTP | The first design, not built. `auto` would need up to 64 open ports, and a gateway behind a proxy reaches only port 443. The kernel's hash spreads a proxy's few connections unevenly, and keeps sending them to a worker that hangs. |
| The supervisor proxies the bytes | One core again |
| The supervisor accepts, and passes the descriptor | Chosen. The TLS server name selects the worker, so a single peer and release 0.5.0 see nothing new. |

OpenSSL parses the peeked hello, and `SO_RCVLOWAT` waits for the rest of a fragmented one. A burst of 3,000 connections with one request each
was served in 0.96 s. The idle supervisor used under 0.1% of a core. Beside it, an empty worker has 26 MiB of private memory and a PSS of 48 MiB.

## One voter for each credential

The balancer counted members. With workers, 5 members may be one possible voter, and these rules went wrong:

| Case | Result | Now |
|---|---|---|
| A worker replaces its sibling | The joint configuration has both. With 3 voters, they and one other are a quorum and 3 disks, on 2 machines. | Copies are counted by credential. |
| One of 5 hosts is down | Every group has 4 live members, and would merge after 15 s, down to one range that still has 4 voters. | No merge without a credential to gain. If over half of the ranges would merge, it waits 10 minutes. |
| That host returns after 200 s | The simulator showed a merge at that moment. The workers return one by one, the delay fell to 15 s, and its timer had run all along. | The long delay has its own timer. |
| 3 hosts with 11 workers each | They fill the group's 30 places, so no fourth host can join and the range never splits. | A group admits 6 of a credential. The others are gateways. Concurrent admissions can exceed that, so a full group also admits any peer that it needs for a split. |
| The credential that a group lacks only votes elsewhere | Only learners move. | Workers with a sibling in the group vote in preference to lone peers. |

Ranges with 3 or 4 voters would let 3 hosts use their memory fully. They were rejected: repair, leaving and recovery all assume that a ring of several ranges has 5.

## Changing the count

Dividing the memory at once is unsafe in a new way: a host whose range takes 40% of its memory, restarted with 6 workers, would
have one worker over its limit, and 5 that fit no range. So the limits follow the workers that have started, and new ones start only
if the range fits their share. Exiting beside release 0.5.0 was rejected for the same gate, because it would stop a voter during an upgrade.

## Query rate

`benchmarks/workers.py`: 5 hosts of 6 pinned cores on one 32-core machine, 5 institutions, 10M tiny `topics` rows, no writes.
The 5 load generators shared those cores. Stages took 5 s, in steps of 1,000 and 3,000 queries a second, and the runs alternated.

| | 1 worker | `--workers auto` |
|---|---|---|
| Peers, ranges | 5, 1 | 30, 6 |
| Highest rate with a p99 under 300 ms | 6,000/s (6,000 to 7,000, 3 runs) | 24,000/s (24,000 to 27,000, 3 runs) |
| Most answers within 300 ms, at any offered rate | 7,540/s (7,500 to 7,885) | 26,450/s (25,480 to 26,760) |
| Peers' CPU for each query at the highest rate | 0.70 ms (0.66 to 0.72) | 1.09 ms (1.04 to 1.10) |
| Peers contacted, clock sources included | 2.8 | 3.1 |
| PSS of a peer | 1,977 MiB | 360 MiB |

That is 4.0 times the rate, or 3.5 times at saturation, from 6 times the cores. The busiest worker was within 14% of the mean, so
the loss is the CPU for each query. A query searches more ranges, and 30 busy virtual cores are probably slower than 5; the two were not separated.
A first run offered only rates above the limit, with 10 generators, and reached 2.8 times at saturation while the hypervisor withheld 2 to 3 cores.
