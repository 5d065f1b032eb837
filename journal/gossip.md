# Gossip

## Problem

Every peer needs all range records, and leaders need them within a second or two. Yet 1,000 idle
processes share one machine, where a message costs about 0.15 ms a side and a TLS handshake 3-6 ms.
At 4,000 peers, the map is 200 records of about 1.3 KB, and every load figure changes every 2 s.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Exchange whole maps | 260 KB a round. |
| Push-pull of digests with a random peer | One period sets both cost and delay. At 1 s it idles at 0.6 core, and needs about 10 s to reach 1,000 peers. |
| Every peer forwards news to a few others | Each peer receives each change several times: over 10 KB/s at 50% churn an hour. |
| Leaders forward along ring offsets 1, 2, 4, ... | Each split renumbers the ring, and costs dozens of handshakes. |
| **Leaders flood among themselves and feed their members; slow digests repair** | Chosen. A member receives each change once, over its replication link. |

Three details keep it small:

- **Most versions never enter the map.** A leader publishes every 2 s, but a load within noise of the
  last is dropped at the source. About 3 minor updates a second, ring-wide, travel with the digests.
  Had every version entered the leader's own map, no two digests would ever match.
- **Deltas name members by hash**, not by position in an agreed base. Any older record of the group
  serves as the base, and the result is the exact record or nothing, in which case the receiver
  fetches it. The handoff treats records as proof, so an approximate one would be unsafe.
- **Shortcuts come from rendezvous hashing** of group ids, so the links between leaders survive
  splits and merges.

## Measured

`benchmarks/gossip_traffic.py`, one seed, four regions; frames sent per peer, without TLS headers.

| | 1,000 peers | 4,000 peers |
|---|---|---|
| Idle | 0.26 frames/s, 56 B/s | 0.24 frames/s, 88 B/s |
| Steady traffic | 0.44 frames/s, 239 B/s | 0.40 frames/s, 267 B/s |
| With 50% churn an hour | 1.08 frames/s, 358 B/s | 2.12 frames/s, 907 B/s |
| One change to all leaders / peers, worst of 5 | 0.2 / 1.0 s | 0.3 / 1.0 s |

At 0.3 ms a frame for both sides, 1,000 idle peers would use 0.08 core; that is computed, not
measured. The delays are for a quiet ring: batching adds up to 0.25 s a hop on a busy one.

## Mistakes

- The first `RangeMap.merge_record` rebuilt its gap list and group index for each new interval, so
  receiving a whole map took quadratic time. Both are now incremental or lazy.
- Leaders first compared digests with random peers only. Idle links close after 90 s, so the first
  announcement after a quiet period would have paid a handshake at every hop. Three quarters of
  their rounds now follow the announcement links.
