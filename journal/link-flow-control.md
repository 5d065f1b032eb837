# Flow control on links

## Problem

Bugs [10.82](bugs/bug-10.82-rows-delay-raft-frames.md) to [10.84](bugs/bug-10.84-clients-fill-downlinks.md): at 10 Mbit/s, plain use took a range down. Load was measured only as the lag of the event loop, and limits counted rows.

## Design

Bytes wait where they can still be reordered, dropped or refused, as early on their path as possible.

| Where | Holds | Beyond that |
|---|---|---|
| The socket | 50 ms | The link's queue |
| The link's queue | 32 KiB of writes, or one of each lane | Raft's frames pass it, and expired frames leave it. |
| The entry peer's or relay's `WriteQueue` | 40% of a write's time | `overloaded`, with nothing sent |
| The leader's `WriteQueue` | Up to 12 s | `overloaded`, which the sender repeats for a while |
| The client's window | What does not get refused, or take 6 s | The call waits in order of arrival, and is refused unsent at its deadline. |

The entry peer reuses the leader's queue class, with "left the link's queue" for "committed". It takes no ticket while no link has a backlog.

## Options

- **A connection of its own for Raft** isolates the kernel's buffer too, and needs no fragments. It was not built: an election would wait for dials, a diverted frame loses its order, and queries would still wait behind rows.
- **`TCP_NOTSENT_LOWAT` with `pause_writing`.** The kernel checks that limit only when it starts a segment of up to 64 KiB, and a low fixed limit would slow fast links. We read `SIOCOUTQNSD` once in each limit's worth of bytes, and poll during a backlog.
- **A deadline in each request's header,** to drop late replies, would cost every call. `EXPIRE` costs only the calls that time out.
- **A request's header in its first fragment.** Over 256 small requests can pass a large one, whose id the receiver would then take for a replay. In the last fragment, it also makes an abandoned request certainly unsent.

## Wrong guesses

- **Strict priority.** Small appends can fill a leader's link for ever, and starved the replies to the writes that they had committed: 76% of the capacity, and 29 unknown rows, in the simulator. With a credit of one queued byte for each byte that passes, 88% and none.
- **Remembering a leader's refusal for 1 s.** Its queue of single writes holds about that much, and ran empty: 67%. In proportion to the refused bytes, 90%. For messages of 256 KiB, 1 s was too short.
- **A retry budget in the client.** First attempts alone filled a downlink, timeouts then made outcomes unknown, and their retries were exempt: 65% unknown.
- **A window that always lets one request through.** 3 clients with one batch of 1 MB each kept the leader's downlink full, its uplink fell to 27%, and it handed over. Batches now shrink while they wait, and refused bytes stay in the window for up to 4 s.
- **Waiting under the call's key.** After 15 s the peers check such a write like a late copy, and merge it with no other. A call now waits first.
- **A window without a queue, for all writes and all refusals.** It failed loads that 0.6.0 completes ([10.85](bugs/bug-10.85-window-starves-batches.md), [10.86](bugs/bug-10.86-batches-delay-single-writes.md)).
- **"The window can be deleted."** With only `Retry-After` and the batch sizes, batches of 50 committed 3% of the capacity, with 78% unknown and 5 new terms. Single writes committed 25%, with 3.7% unknown and 2 new terms.
- **A fixed pause for a member that is behind.** Uploads make every follower slightly late, so the leader's uplink was 85% busy. The pause now ends when the member has caught up: 95%.
- **"A quarter of the uplink is wasted."** The benchmark's range trained its dictionary between the two phases, and an entry of 50 rows grew from 33 to 40 KB. It now loads 30,000 rows first.

## Results

`benchmarks/write_overload.py`: 5 peers with 10 Mbit/s each way, and 3 `AsyncClient`s that start calls at 3 times the closed loop's rate. One run each, on a shared machine.

| Writes | Capacity, rows a second | Commits under overload | Unknown | New terms |
|---|--:|--:|--:|--:|
| Single, 1 KB (2 runs) | 436; 440 | 88%; 86% | 0; 0.06%, before a waiting call kept time for a retry | 0 |
| Batches of 50 | 446 | 100% | 0 | 0 |
| The same over plain HTTP, where a refusal needs a cancellation | 432 | 101% | 0 | 0 |
| Default bulk calls | 470 | 95% | 0 | 0 |
| Rows of 6 KB | 104 | 103% | 0 | 0 |
| Rows of 6 KB, 2 followers of 0.6.0 | 96 | 84% | 0 | 0 |
| Default bulk calls, the leader and 2 followers of 0.6.0 | 333 | 115% | 0 | 0 |
| Batches of 50, peers and clients of 0.6.0 | 364 | under 1% | 95% | 6 |

Those runs predate the client's queue. With it, one more run each committed 105% for single writes (capacity 372), 102% for batches of 50, 97% for those over plain HTTP, 95% for default bulk calls and 101% for rows of 6 KB. None had an unknown row or a new term.

On unlimited links, in 3 alternating runs, which include this release's other changes:

| | 0.6.0 | Now |
|---|--:|--:|
| A single write through a follower, median | 4.3 to 5.2 ms | 3.4 to 5.4 ms |
| `register_many` of 60,000 rows of 1 KB, rows a second | 17,200 to 18,500 | 19,500 to 26,900 |
| CPU of all peers for each such row | 124 to 143 µs | 138 to 142 µs |

## Open

- Under such a load, followers still log that they are impaired, since uploads share their downlinks.
- Under congestion, a write that has waited for 37 s of its default 60 s is refused unsent. See [10.88](bugs/bug-10.88-wait-ends-before-timeout.md).
- A client does not know the ranges. So one congested range also slows its writes to the others.
- Large frames of one link keep their order, so a page of many megabytes delays the next reply of over 16 KiB.
- A peer of 0.6.0 gets whole frames, so one large reply to it still delays Raft's frames.
