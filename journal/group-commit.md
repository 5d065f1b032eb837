# Group commit in place of timed holds

## Problem

Release 0.6.0 held a single write for up to 1 s once its host was busy, by about 20 constants that estimated the gaps between arrivals and the shortage of CPU.
On 1,000 peers, a single write's p99 was 86 ms at peak load and 1.4 s at harvest load. Near saturation, the ring took 33 to 60% of the harvest.

## Rules

| Rule | Reason |
|---|---|
| A write waits only for the commit of the previous append | It needs no estimate: batches grow with the load, and with the commit's latency when CPU is short. A lone writer never waits. |
| It waits at most until that append is 25 ms old | Between regions, or while a failed member's lease runs out, appends must overlap. |
| A share of under 32 rows of a batch waits 1 ms for each peer, if 1 of the last 4 has overlapped another | A batch reaches every range, and no person waits for it. The hold still ends [with the heartbeat](heartbeat-holds.md), which gives each group its own phase. |
| A single write's append takes along such a hold once half of it has passed | Beside single writes, the harvest then wakes no member by itself. |
| The bulk rate beside queries is a function of the leader's current lag | A batch waits for its slowest range. The old rate halved down to a sixth of one range's share of the harvest, and then needed 13 s without lag to reach that share again. |
