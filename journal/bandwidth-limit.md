# `--max-bandwidth`

A copy took whatever the link gave: 23 MB within a second on one machine. A site with a shared uplink had only `tc`, which also delays heartbeats.

## Where to limit

| Option | Why not, or why |
|---|---|
| Shape the bulk link, or `SO_MAX_PACING_RATE` | That link also carries large appends and writes, so commits would wait. |
| A token bucket at each end | The receiver does not know the range's write rate. Below it, the log outgrows the copy, and the copy starts again for ever. |
| **Publish the limit in `PeerInfo`, and pace at the sender** | One mechanism for both directions. The sender sees its log, and keeps each copy at twice that rate. |

A 0.5.0 source ignores the receiver's limit.

The sender delays a reply until its bytes are paid for, and not the next one. Receivers size a part by the last one's duration, so free first parts would grow
eightfold each, and the delay after them would exceed the stall timeout of 2 s. Limited parts last 0.1 s in place of 0.5 s, so that they build no queue.

A handoff cannot be limited at its target, because its rows pass the log. The source paces it, to its own limit and the lowest in the target group, where the leader's is divided
by its followers. It makes up to 10 paced passes over the changes, and the pass under the freeze is never paced. The price: one member's low limit slows every move into its range.

## Results

| Case | Result |
|---|---|
| Real processes, a joiner with `8Mbit` | 13.6 MB in 14 s. Its interface received 0.91 to 1.11 MB in each whole second. The slowest single write took 8 ms, against 7 ms without a limit. |
| Simulator, 2.3 MB with a limit on the joiner (50 and 16 kB/s) or the sources (25 kB/s) | 46, 148 and 92 s; the slowest write took 7 ms |
| The same with a limit of 16 kB/s, beside 100 rows of 1 kB a second | Ready after 18 s |
| 40,000 rows at 16 kB/s, beside writes | Ready after 27 minutes, under one member id |
| A shift at 50 kB/s, beside 25 rows a second | 82 s; the slowest write took 29 ms |
