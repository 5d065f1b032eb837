# Showing a range that has no live leader

## Problem

Only a leader publishes its group's record. After a group lost its majority, or died at once, every
peer kept showing the last, healthy record: the worst failure was the one that an operator could not see.

## Options

Only the last one was built; the costs are calculated for 1,000 peers in 100 ranges.

| Option | Assessment |
|---|---|
| Records expire unless their leader renews them | A renewal every 10 s must reach every peer: 10,000 record deliveries a second in an idle ring. |
| Surviving members publish "no leader" | Misses a group that dies at once, and a cut-off follower would outvote a live leader. |
| The inspected peer probes every range | Exact and free while idle, but scraping all peers every 15 s makes 6,700 calls a second and a link from every peer to every leader. |
| **Each leader probes the next range, and reports in its own record** | Chosen. 20 calls a second in the whole ring, and no gossip unless something changes. |

The probe asks for a read lease, not for leadership: a lease needs a majority's recent confirmation, any
voter can answer, and the answer needs no round trip within the group.

A report names the term of the failed group's record. Without the term, a reporter that failed after
reporting would mark a recovered range as leaderless for as long as its own record stayed on the map.

If every group has lost its majority, no leader is left to report. A member without a lease therefore
runs the same probes, starting at its own group, and keeps the result to itself.
