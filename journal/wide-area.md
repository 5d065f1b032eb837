# 1,000 peers in four regions

## First setup: 100 groups of 10

Sixteen 8-core AMD EPYC virtual machines, four to a region, with 63 peers each (one with 55), and one
client machine per region. Round trips were emulated: 20 ms within a region, 80, 120 or 160 ms between
regions, plus up to 5 ms of jitter. The emulation's tunnels used about 1.3 cores of each machine under
load. The machines differed in speed and had noisy neighbours. 50M `topics` descriptors were loaded
through the API. Reads are covered in [predicted-radius.md](predicted-radius.md).

## What distance broke

| Problem | Change | Effect |
|---|---|---|
| A bulk load outpaced the first split of the range with 40% of the rows. It reached 3.5M rows, and the load slowed to about 50,000 a second. | Batches wait while 65,536 changed rows are uncopied. | 50M loaded and balanced at 146,000 a second. Pipelined copies arrived in the same run, so the gain is joint. |
| A coordinator cannot use a lease on its own host. So a region's only reader of a range is useless to a quarter of its coordinators. | Placement seeks readers on two hosts of each region. | In the ring model, 17 and 18 of 160 group-region pairs had one host; now none. On the real ring, none of 400. |
| A write over a new link takes two more round trips of up to 160 ms. | Links to distant leaders stay open. | Write p99 was 893 ms on 128 peers before, and is 387 ms on 1,000. Not a controlled comparison. |
| By calculation, warm links sent 12,000 pings a second. | A request replaces a ping, and links for writes need none as clock samples. | Not measured alone. Idle CPU was 8.3 and 9.3 cores before, and 6.5 to 9.7 after. |
| A silent host needs about 33 hedges from each coordinator of its region, and the burst allowed 20. | A burst of 60 | None that we could see: that region's worst 10 s p99 was 352 ms before and 344 ms after. |
| Under overload, shed reads could move to distant leaders, and were then answered too late. | They are refused instead. | Of 48,000 queries a second, 7,200 were answered within 300 ms before and 11,100 after. One run each, with one other change to failovers between them. |

We also tried ranking leaders after other readers. In two pairs of runs the p99 went from 134 to 118 ms
and from 97 to 103 ms, so we dropped it. We suspected garbage collection and periodic planning of causing
the tail. Sampling 63 peers for half a minute found no collection over 3 ms, and under 3% of the CPU in
link maintenance and planning.

## What limited the figures

- **Query p99, 90 to 110 ms.** The median is 59 ms. Between 2 and 6% of the queries take a second round or
  a hedge, and each of those takes about 80 ms. The quietest region reached 81 to 84 ms.
- **CPU per query, 8.6 ms.** Each peer contacted costs about 0.4 ms, and the search is about an eighth of
  the CPU. The rest is messages handled with cold caches. The same cost limits the rate to 12,000 a second.
- **Losing a machine.** The worst 10 s p99 was 161 and 174 ms with clients that try another peer after
  250 ms. It was 319 ms in the one run with 200 ms, in which clients retried about four times as many
  queries. Hot ranges take the spare learners, so most groups keep only 8 members. After the loss, many
  ranges therefore have one reader in that region, and some reads cross regions until it is repaired.
- **Write stall, 4.3 to 6.6 s.** A dead member's lease blocks commits for 3.5 s. If its host is silent, a
  client's retry after 3 s can probably also wait 2.5 s for the dead leader; we did not trace this.

## Second setup: 50 groups of 20

Commit `fcfc395` on thirty-two 4-core machines with 31 or 32 peers each (one with 23), because each peer
now stores 1M rows. The network and the data were the same. Code, group size and machines all changed,
so no difference below belongs to one change.

| | First | Second |
|---|---|---|
| Query p99 at peak load | 110, 90, 100 ms | 98, 134, 93 ms |
| Peers contacted | 12.2 | 4.9 |
| CPU per query, without writes | 8.6 ms | 4.8 to 5.2 ms |
| Worst 10 s p99, with churn and a silent machine | 161, 174, 319 ms | 98 ms |
| Highest rate with a p99 under 300 ms | 12,000/s | 12,000/s |
| Answered within 300 ms at 36,000/s | 13,254/s | 12,819/s |
| From a restart of all peers until the links are open | 4 minutes | 75 and 90 s, of which 50 s to load the data |

- **The rate did not rise with the cheaper query.** Under load the first setup had turned prediction off
  too. At saturation the peers got only 71 of the 128 cores; the emulated network and the hypervisor took
  most of the rest. Writes take about 12 of the 71. At 14,000/s the p99 was 371 ms and 0.8% were refused.
  The most timely answers were 15,900/s, of 20,000 offered.
- **CPU per query ties with presorted `cKDTree`.** The first client machine that we tried gave 5.47 ms, which
  looked like a win. The other three gave 4.28, 4.62 and 5.26 ms, so our 5.0 ms is 1.02 times their mean.
  Without prediction it is 0.88 times.
- **Losing a machine is easier here.** It held 23 peers instead of 55, and a region has about five readers
  of each range instead of two. Clients tried another peer after 250 ms.
- **The 134 ms** came from one region, whose p99 was 193 ms in that stage. We did not find why.

### Findings

- A region was cut off for 40 s, and the other three missed no query meanwhile. But members are removed
  after 30 s, so on their return its peers joined groups anew and copied 1M rows each. That saturated
  their machines for 73 to 108 s. The other regions refused 1.4% of their queries in the first 30 s, and
  one of them 11% for 5 s. This led to [absent members](returning-peers.md).
- Inside that region the CPUs still saturate, so only 43% of its failures were `unavailable`. Nearly all
  others were `overloaded`, including those after the cut. See [retry-storms.md](retry-storms.md).
- In the first setup, one of 90,000 answers was partial when two voters died in each of four groups. We
  did not find why. The second had none.

## Third setup: landmarks, absent members and range outages

Commit `66b2b24`, with the layout of the second setup on new machines. Every machine had 31 or 32 peers, and
the clients had 6 cores instead of 8. This is one run, not an alternating comparison, so no difference belongs
to one change. The hypervisor took 0.6 to 2.1 of the 4 cores of one machine in region A.

| | Second | Third |
|---|---|---|
| Load, with rebalancing | 150,000/s | 125,000/s |
| Idle CPU | 3.5 to 4.3 cores | 5.7, 5.8 cores |
| Query p50 at peak load | 58 ms | 54 to 55 ms |
| Query p99 at peak load | 98, 134, 93 ms | 97, 116, 92 ms, after a warm-up stage with 90 |
| Peers contacted, mean / p99 | 4.9 / 17 | 4.6 / 18 |
| Write p99 | 397, 416, 387 ms | 399, 406, 395 ms |
| CPU per query, without writes | 4.8 to 5.2 ms | 4.67, 4.57, 4.61 ms |
| Presorted `cKDTree`, median on each client machine | 4.3, 4.6, 5.3, 5.5 ms | 4.9, 6.6, 7.1 ms |
| Refused at 12,000 and 14,000/s | 0.04%, 0.8% | 1.3%, 4.1% |
| Answered within 300 ms at 16,000 and 42,000/s | 15,184, 12,458/s | 14,304, 13,373/s |
| Worst 10 s p99, with churn and a silent machine | 98 ms | 313 ms |
| Longest write stall: power loss, region cut off | 3.8, 6.6 s | 6.6, 10.8 s |
| Back to 5 voters | 6.5 to 8.7 s | 7.0 to 9.7 s |
| A region returns: its machines are saturated for | 73 to 108 s | 10 to 15 s |
| The other regions refuse, in those first 30 s | 1.4% | 2.1% |

| Region | p99 at peak load, ms | Queries with a second round, % | Disturbance |
|---|---|---|---|
| A | 98, 146, 77 | 5.0, 16.3, 0.5 | The slow machine |
| B | 89, 96, 98 | 0.6, 0.5, 0.9 | The generator's lag had a p99 of 8 to 11 ms, against 2 elsewhere. |
| C | 84, 79, 80 | 1.5, 0.7, 0.8 | |
| D | 156, 133, 114 | 0.9, 0.4, 0.6 | `cKDTree` (the 6.6 ms) was still running on the client. Later, without it and without writes: 76, 76, 77 ms. |

- **Landmarks leave under 1% of second rounds where nothing is slow**, and the p99 is then 76 to 80 ms. But
  region A lost prediction for up to 31% of its queries in one stage. We suspect that one slow machine raises
  the hedge delay of its whole region, which turns `auto` prediction off. We did not trace it.
- **The run did not show 10,000 queries a second.** We began at 12,000, expecting it to pass. Region A had 79%
  of its refusals; regions C and D had a p99 of 230 and 193 ms. We could try 10,000/s only after all faults,
  on 954 peers and 31 machines, without checking answers. It refused 1.2%, and 79% of those were in the region
  that had lost a machine.
- **The fault rows had a harder load than before.** They come from the [recorded audit](fault-runs-0.3.md),
  which adds 500 lookups and 1,500 new rows a second, and handoffs. A sixth of its queries directly follow a
  write. The machines used 65 cores instead of the 49 at peak load, and the 10 s p99 was already 155 to 203 ms
  before the power loss. During it, the regions had 330, 169, 117 and 348 ms; the last one lost the machine.
  So the slow machine alone does not explain the miss. Whether the code became slower is not known.
- **The load nearly stopped for two minutes.** After 140 s it had 3M rows, and then ran at about 210,000 a
  second. Meanwhile one range held 7 to 15 times the mean, which throttles batches, and often a single handoff
  was in progress. Snapshot fetches were refused about 2,000 times because others were running. The cause is open.
- **Absent members avoid most copies, but not the refusals.** 33 snapshots went to the returning region's
  earlier peers in 95 s. We had expected the refusals in the other regions to vanish with the copies. They
  peaked 5 s after the return instead; reopened links and replayed logs are the untested suspects.
- **Range outages turn refusals into partial answers.** With 12 of 50 ranges unavailable, the larger side
  completed 43% of its queries and refused 9%. With 13 of 51 at `fcfc395`, on a local network with 1M rows, it
  completed 24% and refused 48%. A region that is cut off entirely still saturates.

### Checking every answer at 50M rows

The earlier audit used 1M rows, because the checker keeps an object for each. Full histories at peak load
would also take about 10 GB, and brute force for 1.6M answers 8 × 10¹³ distances (both by calculation).

Loaded rows never change, so the recorder keeps only their checksum and the last distance. The histories took
1.5 GB, or 214 MB compressed. The checker sorts the rows by id, so that a missing range is an interval of
rows, and sends all queries of a file down one tree of bounding boxes. The whole check took 26 CPU-minutes.
Sampling was the alternative, but a sample of a few thousand would miss a rare stale read.
