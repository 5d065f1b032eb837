# Peak load on one machine

**Problem.** The query and write paths were tuned with 250 peers on 8 cores, at a quarter of peak load,
where the query p99 was 15 to 20 ms. We assumed that 1,000 peers on 32 cores would behave alike, and ran
them late. They do not: with 100 ranges a query contacts 6.3 peers, not 3.8.

**Every run at peak load** (1,000 peers, 12.5M `topics` descriptors, 3,000 queries and 500 writes a second):

| Commit | Conditions | Queries missed | Query p99 |
|---|---|---|---|
| `5d44a36` | Peers forked from the process that compiled the kernels (85 MiB each); earlier shedding; tests ran beside it | 97% | |
| `4f5fe60` | Soon after a restart; up to 17% of CPU time stolen by the host | 47% | |
| `5a5975b` | A fresh load on a quiet machine, after stages at 1,500 and 2,000 a second | 28% | |
| `4f5fe60` | The same with a fitted grid | 0 | 42 ms |

At 1,500 queries and 500 writes a second, one default run had a p99 of 70 ms, and another refused 1%.

**Where the cores go**, each measured alone:

| | Cores |
|---|---|
| Idle | 2 |
| 500 writes a second, at 21 ms each | 10.5 |
| 3,000 queries a second, at 4.4 ms each | 13 |

Queries alone reach 6,000 a second on 28 cores, but mixed load degrades from about 22. The profile of the
writes is flat: the interpreter has 54% of the busy time and Linux 25%. A write is about 30 messages and
5 fsyncs in another thread. A group sees 5 writes a second, so there is nothing to batch.

**Two amplifiers** showed near saturation; we did not isolate either.

- Up to 3,000 new connections a second, probably from failovers, each with a TLS handshake.
- About 100 learners moved to other groups within the first minutes of traffic, each with a snapshot and new links.

**Not tried**, in the order that we expect to gain most:

1. Fit the grid by default, which needs a way to re-key an exchange once it holds data.
2. Spare learners the writes that cannot affect them soon: for example, leases only for the learners that
   coordinators use, and batched entries for the rest.
3. Postpone learner moves and new links while the peers involved are shedding.
