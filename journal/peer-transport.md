# Peer transport: TLS layer, timers, coalescing and clock samples

A query makes about 7 calls, and each of 1,000 processes keeps 200 or more links. So CPU per call and
memory per link both matter. Figures are from `benchmarks/peer_calls.py` with one thing changed,
alternating, three runs each. CPU covers both ends. The machine's load average was above 100 on 32
cores, so differences under about 25% are noise.

Peer links and HTTPS connections extend one class, `TlsStream` in `transport/tls_stream.py`. It has the `ssl.SSLObject`, its BIOs and the writing of records.
Each keeps its own decryption loop and end of connection, because there they share no rule: a link defers handshakes, coalesces frames and handles one record
without a further Python call, while an HTTPS connection must write after the client's EOF. A base class, unlike a member object, adds no call and no
allocation to a link. The review expected to delete 100 lines; the source stayed about as long, because only the set-up and the writes were duplicated.

## Who drives TLS

| Option | Lone call, µs | KiB per link end | KiB after one 1 MiB call | 1 MiB call, ms |
|---|---|---|---|---|
| uvloop's TLS transport | 36, 46, 42 | 50 | 1,880 | 16, 10, 9 |
| `ssl.SSLObject`, fed in 16 KiB slices (chosen) | 44, 42, 49 | 39 | 103 | 18, 15, 18 |

A memory BIO grows to the largest amount that it ever held. After a bulk load through every peer,
uvloop's layer could keep up to 1.8 MiB on each link. Driving the object ourselves is no faster, and
is slower for bulk data; it was chosen for memory, and because it lets a burst of handshakes (7 to
13 ms each over both ends) run one step per loop iteration. The benefit of that pacing was reasoned
about, not measured.

## Coalescing

We guessed that uvloop already merges the writes of one iteration. The figures say otherwise.

| Option | Lone call, µs | 16 calls at a time, µs each |
|---|---|---|
| Write each frame at once | 47, 42, 38 | 36, 33, 28 |
| Always defer to the end of the iteration (an earlier series) | 44, 43, 51 | 12, 12, 14 |
| Defer only within 0.5 ms of the previous frame (chosen) | 43, 51, 35 | 12, 9, 9 |

Always deferring makes a reply wait for every other search in the same iteration. On a large ring a
link rarely has two frames in one iteration, so that delay would buy nothing. The effect on a whole
exchange was not measured.

## Timeouts

| Option | Lone call, µs | 16 at a time without coalescing, µs |
|---|---|---|
| One timer for the earliest deadline (chosen) | 44, 42, 49 | 34, 33, 36 |
| A timer per call | 43, 32, 52 | 36, 26, 38 |

We expected a visible gain and found none above the noise. The single timer stays because it is no
more code. It scans all pending calls when it fires, at most every 5 ms.

## Which clock sample bounds a lease's age

These options were reasoned about; `tests/unit/transport/test_clock.py` checks the chosen one.

- The sample with the least network delay gives the tightest bound. But if the sender's clock once
  stopped for 100 s, a sample from before the stop stays the "best" for 5,000 s, and understates
  every age by up to 100 s. Rejected.
- The newest sample before the lease request forgets such a stop at the next frame.
- Chosen: that sample, or a later one if it gives a larger bound, and none older than 40 s. A later
  sample reveals a stop of the sender's clock; the age limit makes the remaining assumption explicit.
  Two stops of equal length, one on each host with no frame between them, look like no stop at all.
  No rule on two clocks can detect that, so the sender [corrects its clock](clock-stops.md).

## Faults found

- A link whose other end had vanished stayed open forever if nothing was sent on it: its `IDLE` frames
  went unanswered, which also happens when the other side keeps the link warm. The black-hole test
  found it. A repeated `IDLE` now comes with a probe.
- The simulator duplicates frames. A duplicate request could be refused with "nothing was written"
  after the original had been appended. TLS rules this out, but a 256-call replay window makes
  at-most-once a property of the link.
