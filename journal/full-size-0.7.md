# 4,032 peers with standby members

## The question

Does the design with [standby members](standby-members.md) keep a p99 of 300 ms at 4,000 peers in four regions, where is its limit, and does it recover from beyond it?
One machine cannot say: it has neither the disk for 250M realistic rows, nor hosts and regions to lose. The layout is that of [the run of 0.6](where-time-goes.md), 224 three-core hosts with 18 peers each.
Fewer hosts would not hold the rows. A rehearsal with a tenth of the hosts comes first.
