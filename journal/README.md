# Design journal

One file for each decision: the problem, the options with their numbers, and what failed. A file describes the code
as it was when the decision was made. [bugs/](bugs/README.md) has one file for each bug.

## Queries and the curve

- [Exact distance bounds for key intervals](curve-geometry.md)
- [Mistyped filters](filter-mistakes.md)
- [Compiling the kernels at the first start](first-start.md)
- [Reducing the peers that a query contacts](fitted-grid.md)
- [Cells for short vectors](cells.md)
- [The layout of wide vectors](wide-layout.md)
- [Two rounds or a predicted radius](predicted-radius.md)
- [CPU per query](query-cpu.md)
- [A query's calls: how many are needed, and what each costs](cold-calls.md)
- [What a member pays for one search](served-search.md)
- [One query path](query-path.md)
- [Delegating queries from a busy host](delegation.md)
- [Queries whose payloads are on the disk](cold-payloads.md)
- [Fan-out, replica choice and hedging](query-fanout.md)
- [Query options and batches](query-options.md)
- [Field indexes](field-indexes.md)
- [Reads of unavailable ranges](range-outages.md)
- [A required topic space](required-topic-space.md)
- [One routing model for reads](routing-model.md)
- [The search kernel](search-kernel.md)
- [Leaves of 16 rows for short vectors](leaf-kernel.md)
- [Scanning wide vectors](wide-kernel.md)
- [Immutable segments](table-segments.md)
- [Segment files, with payloads on disk](segment-files.md)
- [The text encoder](text-encoder.md)
- [The rebuilt storage, writes and queries, on larger rings](rebuild-at-scale.md)
- [Where the time goes](where-time-goes.md)
- [Harvest load on 1,000 peers](harvest-load.md)
- [Time bounds compare instants](time-bounds.md)
- [One rule for words](word-rule.md)

## Writes

- [Bulk loads on 1,000 peers](bulk-load.md)
- [Sealed rows, and the cost of a loaded row](sealed-rows.md)
- [Proving that no proxy resent a write](connection-id.md)
- [What a deduplication record holds, and for how long](deduplication.md)
- [Deduplication without ceilings, and one check for late writes](record-runs.md)
- [Late writes and reused request ids](late-writes.md)
- [Limits for each publisher](quotas.md)
- [A single-row write above the log](single-row-writes.md)
- [Deletion by source](source-deletion.md)
- [Admitting writes by time](write-congestion.md)
- [Fewer appends: batching, compression and standby members](write-batching.md)
- [Holds that end with the heartbeat](heartbeat-holds.md)
- [Group commit in place of estimated holds](group-commit.md)
- [What a member pays for a row](member-costs.md)
- [One log entry for the writes of a hold](merged-entries.md)
- [The CPU cost of a single write](write-cost.md)
- [Write stalls beside one faulty machine](write-stalls.md)

## Replication and leases

- [Clock stops on two hosts, one after the other](clock-stops.md)
- [Failure detection: split votes, stalls and slow members](failure-detection.md)
- [Group size: 5, 10 or 20](group-size.md)
- [Standby members: writes in batches](standby-members.md)
- [Readers follow the load](readers.md)
- [Health is progress](health.md)
- [Listing lost peers without steady traffic](peer-roster.md)
- [Taking turns to stop](planned-stops.md)
- [Logging slow requests](slow-request-log.md)
- [The cost of an idle peer](idle-cost.md)
- [Member ids in place of recovering members](member-ids.md)
- [Noticing a memory snapshot](memory-snapshots.md)
- [Asking the hypervisor about memory snapshots](vm-generation.md)
- [Leases or quorum reads](quorum-reads.md)
- [Read leases: failover time, and leases under bulk load](read-leases.md)
- [No read returns a write from 2 disks](reads-from-three-disks.md)
- [Three clocks, or none](three-clocks.md)
- [Matching logs without a clock](log-digests.md)
- [Whose time the group clock follows](majority-clock.md)

## Storage

- [Keeping background work off the event loop](event-loop-stalls.md)
- [The time of a restart of all peers](restart-time.md)
- [Upgrades without a common stop](rolling-upgrades.md)
- [Storage faults, transfers and the disk reserve](storage-faults.md)
- [Storage layout](storage-layout.md)
- [The log as a plain file, and storage in the simulator](log-file.md)
- [Copies, catching up, repairs and splits by files](copies-by-files.md)
- [A lagging voter without room for a second copy](discarded-copies.md)
- [Damaged deduplication records on every member](damaged-records.md)
- [A logout deleted the watermark](unlinked-watermark.md)

## Membership and balancing

- [Balancing policy](balancing-policy.md)
- [Why rebalancing ends](balancer-cycles.md)
- [Workers: one host, one credential, many peers](workers.md)
- [Peers of unequal capacity](unequal-capacities.md)
- [Founding with thousands of peers](founding.md)
- [A founding ticket outside the exchange directory](founding-ticket.md)
- [Gossip](gossip.md)
- [The handoff after a change of leader](handoff.md)
- [Showing a range that has no live leader](leaderless-ranges.md)
- [A region that is cut off, and its return](region-cut.md)
- [Relocating whole groups](relocation.md)
- [Returning peers](returning-peers.md)
- [Shifts that follow flows](shift-flows.md)

## Recovery

- [Elections that an operator confirms](confirmed-elections.md)
- [When a quarantined copy may be deleted](deleting-quarantined-copies.md)
- [Disputes, and the end of automatic settlement](disputes.md)
- [Recovering a range without a majority](recovery.md)
- [The administrator grants every fence](recovery-grants.md)
- [Recovering from a disk that may be an old copy](restart-recovery.md)
- [Groups of 3 voters that lose 2 disks](three-voters.md)

## Network and overload

- [Admission control and load shedding](admission-control.md)
- [Queries under overload and through failures](overload-and-failures.md)
- [The HTTP server](http-server.md)
- [Why loop lag still has four readers](loop-lag.md)
- [CPU per message and per served search](message-cost.md)
- [One operator's limits, checks and alerts](peer-limits.md)
- [Peer transport: TLS layer, timers, coalescing and clock samples](peer-transport.md)
- [Overload that sustains itself](retry-storms.md)
- [Shedding by the lag of the ranges](saturation.md)
- [Costly requests in slices](costly-requests.md)
- [Every bottleneck with every kind of request](overload-matrix.md)
- [A bounded topology](topology.md)
- [Proxies, gateways and NAT](gateways.md)
- [Limiting the bandwidth of copies](bandwidth-limit.md)
- [Shedding reads on a full link](full-links.md)
- [Flow control on links](link-flow-control.md)
- [One memory budget](memory-budget.md)

## Trust

- [A leader confirms the peer that receives a trust change](confirmed-trust-changes.md)
- [Containing one institution's mistakes](containment.md)
- [Institutions that administer themselves](institutions.md)
- [Peer certificates, tokens and revocation](peer-certificates.md)
- [Revocations that accumulate, and peers that refuse](revocations-and-refusals.md)

## Clients and files

- [What an export proves, and what a restore may delete](export-proof.md)
- [Import, export and sync](file-commands.md)
- [A `sync` that costs what changed](sync-digests.md)
- [Harvesting a catalog](harvest.md)
- [Fixed dialects instead of guessing](file-dialects.md)
- [Starting 1,000 peers on one host](local-launcher.md)
- [The Python clients](python-client.md)
- [What proves that a harvested dataset is gone](harvest-withdrawals.md)

## Testing and audits

- [Audits of the promises before release 0.4](audit-0.4.md)
- [The audit of faults that need no operator, before release 0.6](audit-0.6-losses.md)
- [The audit of storage, writes and queries, before release 0.6](audit-0.6-storage-and-writes.md)
- [The audit of unequal peers, workers and gateways, before release 0.6](audit-0.6-unequal-peers.md)
- [The audit of release 0.6.0](audit-0.6.md)
- [The code, read against what it relies on](dependency-review.md)
- [A second reading of the last changes before release 0.6](review-0.6.md)
- [Fault runs of release 0.3.0 on separate machines](fault-runs-0.3.md)
- [Files, exports and filters under an independent test](files-and-filters-under-test.md)
- [Formal models](formal-models.md)
- [The manual: what moved where, and what running it found](manual.md)
- [Checking client histories](history-checker.md)
- [How the production code runs in a simulator](injected-environment.md)
- [Mutations of the safety code](mutations.md)
- [One oracle](oracle.md)
- [The recovery rules under an independent test](recovery-rules-under-test.md)
- [The safety net for rebuilding storage, writes and queries](safety-net.md)
- [What the first campaigns with the new faults found](seed-campaigns.md)
- [A deterministic simulator for unmodified asyncio peers](simulator.md)
- [What the fixes after 0.6.0 cost together](cost-of-fixes-0.7.md)

## Measurements

- [Comparing with single-machine indexes](alternatives.md)
- [Release 0.6 against its targets](measurements-0.6.md)
- [The baseline](baseline.md)
- [Benchmark method](benchmark-method.md)
- [4,032 peers on 64 machines](full-size.md)
- [4,032 peers with standby members](full-size-0.7.md)
- [Peak load on one machine](one-machine.md)
- [One machine: 0.4 against earlier releases](one-machine-results.md)
- [1,000 peers in four regions](wide-area.md)
