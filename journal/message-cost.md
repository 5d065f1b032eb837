# CPU per message and per served search

## Problem

Serving one search cost a replica 0.30 to 0.37 ms, of which the compiled kernel is about a tenth. A
query does it 6 to 17 times, and replication uses the same transport. The goal was 0.18 ms. It is
missed: the changes gain 13 to 15%.

## Method

All figures are from an 8-core AMD EPYC virtual machine with Python 3.11, OpenSSL 3.0 and uvloop 0.24.
Its speed drifted by 30% between runs, so variants always ran at the same time on the same cores.
Compare figures only within one row, or within a table of one run.

- **Served search.** For each variant, 24 forked processes hold the real endpoint and search service,
  a stub log, and a table of 125,000 `topics` rows with two small segments, 20 buffered rows and one
  pending write. A driver calls them in turn, and runs unrelated code and reads 2 MiB between calls.
  All variants share one core. A run gives three consecutive windows of 6 s.
- **Rings.** Two rings of 60 peers in groups of 10, with 750,000 descriptors and 330 queries a second
  each, share three cores. Half of the peers coordinate nothing; the CPU above idle of the followers
  among them is divided by their searches.

Two copies of one variant differ by up to 5% in the first method, and steadily so for a whole run,
perhaps through their memory layout. The second method resolves about 10%.

## Who drives TLS

30 processes for each option forward 200-byte messages, all on one core. They run little else, so
the libraries' code is warmer than in a peer.

| Option | µs per receive and send, three windows |
|---|---|
| Plain TCP | 41, 43, 52 |
| uvloop's TLS transport | 100, 103, 121 |
| **`SSLObject` with memory BIOs on a plain transport** (as before) | 62, 63, 76 |
| The same through the private `_sslobj` | 60, 62, 74 |
| Non-blocking `SSLSocket` on `add_reader` | 59, 60, 71 |

The socket saves 3 to 4 µs, about 1% of a search, and that version had no write queue or flow control,
which we would have to write. uvloop's `write` calls the system at once if nothing is queued, so a reply
needs no further loop iteration. This run could not resolve memory per link; see
[peer-transport.md](peer-transport.md).

## Roofline

| Served search, one run | µs | Added |
|---|---|---|
| Decrypt, and encrypt a constant reply | 105, 112, 111 | 109 |
| With the transport, and a constant handler | 167, 178, 178 | 65 |
| With the service and the table | 280, 310, 296 | 121 |

In two other runs, stubbing out the kernels saved 70 and 77 µs. So TLS and the kernels alone use the
whole goal. In a ring the kernels take only about 35 µs, probably because all peers share one copy of
their code; there the floor is nearer 145 µs.

## Kept

Each row adds to the one above. The counts are of one search without hits; the start is 31 Python
functions and 932 bytecodes.

| Change | Functions | Bytecodes | CPU |
|---|---|---|---|
| The link replaces the negotiation as receiver; the send queue is measured only after `pause_writing`; no clock samples within a host | 29 | 876 | -2% |
| Segments and scratch arrays in one native struct; no encoded empty list | 28 | 861 | -1%, -4%; with the row above, -9% in another run |
| No generic wrapper around a leased read; handoff state read only for a pending release | 25 | 823 | 0% |
| No nested `Interval` in a request or a full reply; a replay window that starts empty | 23 | 761 | -6% |
| A record with one frame bypasses `FrameReader`; decoding and encrypting inlined | 19 | 687 | 0%; -2% as the mean of six copies |

The wrapper around a leased read was later restored: removing it gained nothing, and duplicated the lease
check.

Clock samples are now packed into one `bytes` object. That applies only between hosts, and was not
measured. Neither was `start_call`, which passes a reply to a callback without a future, by itself.

| All together, µs | Before | After |
|---|---|---|
| Served search, three runs, each the mean of two copies | 391, 308, 352 | 331, 272, 295 |
| Rings, three windows | 338, 318, 330 | 313, 290, 295 |
| Rings, with the two versions swapped | 279, 290, 318 | 226, 248, 264 |

The newer version in the rings also had separate changes to replication and the coordinator.

With warm caches nothing changed. In `benchmarks/peer_calls.py`, with the versions sharing one core, a
call cost 36.7 and 36.4 µs before (a third run failed to bind a port), and 37.1, 35.8 and 34.2 µs after.
Without a direct write for coalesced frames that fit one record, it cost 39.3, 37.8 and 36.0 µs.

## Rejected

| Option | Served search | Note |
|---|---|---|
| Decrypting into a shared buffer instead of a new 16 KiB object | -1%, -0.5% | |
| Reading only as many bytes as are pending | -1% | Wrong after a partial record |
| `_sslobj` instead of its Python wrapper | 0% | |
| No timer for lag samples | 0 to -3% | An upper bound. Fewer samples would delay shedding. |
| No check of buffered rows and pending writes | -2% | An upper bound for moving them into the search kernel |
| Hits forwarded without decoding | -1% | |

The kernel alone was timed as in [search-kernel.md](search-kernel.md): the table evicted, the code
cached, 150 searches a cell. Cells are the mean µs of home / neighbour searches.

| Variant | `topics`, 125,000 rows | `blob`, 125,000 | `topics`, 1M | `blob`, 1M |
|---|---|---|---|---|
| Current | 74 / 23 | 94 / 49 | 147 / 61 | 222 / 215 |
| A second copy of it | 73 / 23 | 96 / 47 | 145 / 65 | 214 / 205 |
| A branch left early if no block is within the radius | 73 / 23 | 97 / 48 | 150 / 64 | 219 / 207 |
| A branch's boxes, errors and row spans prefetched | 71 / 20 | 92 / 43 | 138 / 57 | 208 / 193 |
| The same for all branches within the radius at once | 74 / 20 | 94 / 43 | 147 / 59 | 217 / 206 |
| Every second cache line of the codes prefetched | 88 / 28 | 121 / 68 | 166 / 76 | 289 / 283 |
| The final hits' keys and records prefetched | 72 / 22 | 93 / 48 | 146 / 63 | 208 / 207 |
| Keys and record offsets prefetched on entering the heap | 82 / 22 | 104 / 47 | 162 / 61 | 227 / 205 |
| No search for the interval's rows (an upper bound) | 73 / 22 | 95 / 48 | 147 / 60 | 213 / 200 |

The branch prefetch was committed and then removed: a served search cost 0.4% and 2% more with it. It
may pay for ranges of a million rows.

## Wrong guesses

- We expected 2 to 5 µs for each Python function removed. Inlining alone gave 0 to 2.5. The gains came
  from work that no longer runs: validation, allocation and decoding.
- The kernel call was thought to stay out of Python. numba unboxes a typed list through the Python
  function `_numba_unpickle`, on every call.
- The replay window's shortcut for consecutive ids never applied to a link's first 256 calls, because
  the ids before its first counted as missing. Only the bytecode count showed it.
- A prototype of the last kept change measured -4% in a single run. Six copies gave half of that.
