# Queries whose payloads are on the disk

## Problem

On 10 two-core hosts with a 20 ms round trip, 1.4M realistic rows a peer and a page cache for 70% of them, a call cost 1.8 ms of CPU
instead of 0.4. The kernel was 18% of it. Payload reads, and the threads, tasks and futures around them, were about 45%.

## The path of a miss

One process with 60,000 realistic rows in a file; the search itself is warm. The variants took turns on each search, 100 searches a cell.
Cells are µs of CPU, with about 200 for a search of 3 cached hits, and 400 for one of 20.

| Waiting for the misses | 3 hits, none cached | 20 hits, 70% cached |
|---|--:|--:|
| A task, with `asyncio.timeout` and `run_in_executor` | 778 | 1,034 |
| The same without the task; another run, in which the next row took 553 and 861 | 668 | 962 |
| **One future, which the executor's thread resolves** | 573 | 873 |
| The same with our own queue and threads | 504 | 803 |
| No thread: try again after 1 ms | 397 | 681 |

A cached payload costs 12 µs and a miss about 30, so the change of threads was the largest part. The timer is cheapest, but it works only
if a failed `RWF_NOWAIT` read starts the transfer, which older versions of Linux do not. `posix_fadvise` would start it anywhere, but may block
the event loop on a hung disk. Our own threads would need their own handling of the process's exit.

The event loop now also tries every payload instead of stopping at the first miss, so that all transfers overlap where Linux starts them.

### A timer before the thread

The timer was built later, in front of the thread: a search tries once more after 1 ms, and only then takes a thread. It skips that for a file that has never served
a nonblocking read, so a Python or file system without them pays nothing. A disk that needs over 1 ms costs one more wake-up.

One ring of 20 peers with realistic rows switched between the variants every 1.5 s, and its files were evicted each time. The disk's median read took 160 µs.

| 8 pairs of windows | CPU a query, against the thread | p50, ms | p99, ms |
|---|---|---|---|
| k = 2 | 0.89 (0.81 to 1.06) | 3.6 instead of 2.7 | 7.3 instead of 5.7 |
| k = 20 | 0.90 (0.79 to 0.95) | 4.6 instead of 3.5 | 7.9 instead of 7.0 |

The millisecond is the price: CPU limits a ring's query rate, and a round trip between hosts takes longer. A miss itself costs 85 µs of CPU in Linux here.

### A Python without `RWF_NOWAIT`

A crowd on 100 hosts spent 19% of the peers' CPU on payload reads in threads, with half of the memory free. We took them for cache misses. But that run used
conda-forge's Python 3.14, which is built without `preadv2`, so every reply with a payload in a file takes the thread pool.

With 25 peers, 500,000 cached realistic rows and 150 queries a second, 3 alternating pairs took 0.61 cores with the flag and 0.77 to 0.82 without it. The median
rose from 3.7 to 5.7 ms. That is an upper bound, because nearly every call of so small a ring returns hits. It exceeds what 3.14 gains over 3.11.
Calling `preadv2` through `ctypes` would need a raw pointer for its `iovec`, and a blocking read on the event loop would hang with the disk. Neither was built.

## Fewer payloads

A predicted radius is a 98th percentile. In 16 dimensions such a ball holds several times k rows, so on `embedding` a query
[returned three times the hits](predicted-radius.md#landmarks). These options were only reasoned about:

| Option | Rounds | Payloads | Searches |
|---|--:|--:|---|
| Predict | 1 | 60 to 80 | Within the predicted radius |
| Predict, with payloads only within a smaller radius | 1, and often 2 | Between the others | The same |
| Predict without payloads, and fetch those of the top k | 2 | 20 | The same, and 3 more calls |
| **Do not predict** | 2 | About 38 | Fewer, within the home range's radius |

The two middle options need a new message, and a rule for rows that are deleted between the rounds. They take as long as the last, and
keep the larger searches. So a coordinator now predicts only while CPU is spare: for all queries up to a host that is 50% busy, and for none from 75%.
An [earlier rule](predicted-radius.md#decision) of that kind followed the replicas' service time, which one slow host raised for its whole
region. This one reads only the coordinator's own host and event loop.

## Large replies

A query for 1,000 rows of 1 KB on 10 Mbit/s links moved 26 MB instead of 3, because every late reply was requested from all 5 members.
In the simulator, one run each:

| Rule | MB | Through one relay |
|---|--:|--:|
| Hedge by time alone | 26 | 51 |
| A delay of 0.5 ms for each hit | 7.4 | Not run |
| **No hedge while a frame is arriving** | 4.9 to 7.9 | 17 |
| The same, and no hedge for 60 ms | 4.8 to 5.9 | 11 |

Both longer delays made such queries partial beside silent or failing members, where they need several attempts within the timeout.
