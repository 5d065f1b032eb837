# Field indexes

**Problem.** [Buckets for each field](query-options.md#buckets-instead-of-a-dictionary) were built in memory, by each member, at a field's
first use. Once payloads were on disk, that build read and decompressed the whole range, so the first selective filters got 429, and again after
each restart. A filter that kept 3% tested about 700 payloads, with or without an index. And `words` needed an index that buckets could not give.

Figures are from 4 cores of a busy 32-core Intel VM, on which zstd takes 3.4 µs for a realistic payload.

## When an index is built

| Option | Why it lost |
|---|---|
| On first use, and stored | It ends the repetition, but not the first 429. On 1,000 peers, every member still builds at once. |
| In every segment build | 16 µs a realistic row, where the segment takes 13, and again in each merge of a load |
| Once a ring has seen any filter | Its first filter then waits longer than before, since this index covers every field. |
| **Once the range is quiet; and for an hour after a filter, in every merge** | It delays no load, and is abandoned as soon as queries or writes return. A ring that never filters still pays once for each large segment. |

Only the last was built. Its price is real: after a load, each member spends about as much CPU again, and the
disk holds 31% more for realistic rows and 7% more for tiny ones. A filter that arrives before the build, as right after a load, still
waits for it. So does the first one in a range that is never quiet.

## One structure for all fields

An index is a sorted set of (term, row). A term for a value is its bucket among sampled splitters, its next 3 bytes, and 4 bits of hash. So
ranges, prefixes, equality, `exists` and times are all intervals of terms, and a lookup returns almost no other row. Words are hashes.

| Rejected without a trial | Reason |
|---|---|
| A fixed prefix of each value, which a merge could copy | URLs and dates share their first bytes. |
| 4-byte postings in hash buckets | An estimated 400 bytes a realistic row |
| A Bloom filter for each row | No ranges, and no negation |
| NFKC in a kernel | Python folds only the words that are not ASCII, since no ASCII separator combines into a letter. |

| Rows | Build, µs a row | File, bytes a row | Segment file |
|---|--:|--:|--:|
| Tiny | 1.6 | 12 | 164 |
| Realistic | 16 | 167 | 533 |

A branch-free loop over a text's words took parsing from 7.9 to 5.2 µs a row. The rest is zstd (3.4), values (2.0), sorting (1.8) and encoding (1.0).

## Results

One range of 500,000 rows with package summaries as text, on 5 peers, with a new connection for each query. The old code had one run, beside
one of the new code. CPU is that of all peers above idle, in 2 or 3 stages.

| Top 20 | Before | After |
|---|--:|--:|
| First use of a rare value at 10/s, uncached: 429s of 100; p99 of the others | 20; 1,384 ms | 0; 12 ms |
| The same after a restart | 15; 1,798 ms | 0; 21 ms |
| First 10 s of a filter that keeps 2.7%: CPU a query | 38 ms | 7.1 ms |
| That filter later: CPU above a plain query's | 4.6 to 4.8 ms | 1.3 to 1.7 ms |
| A rare value later, likewise | 5.2 to 5.3 ms | 0.3 to 0.7 ms |

The last two rows are from a later run. In the first, the 2.7% filter still cost 3.2 ms more, although its search takes only 0.6 ms more than a
plain one: it exceeded the handler's slice, and ran again in the thread. The handler now has two slices, and gives up after the first segment
if the others would not fit.

On 3 ranges of about 250,000 such rows, at 50/s, `words` that keep 0.01% took 3.4 to 3.5 ms of CPU a range, and plain queries 2.2 ms. The p99 was 11 to 14 ms.

| Share of 250,000 rows | Reading the listed rows | Searching the tree with a mask |
|---|--:|--:|
| 0.1% | 1.3 ms | 4.3 ms |
| 3% | 1.4 ms | 2.3 ms |
| 10% | 2.8 ms | 2.3 ms |

## Facets

A facet request is an ordinary filtered search whose hits carry the facets' values in place of payloads, so it shares the coverage proof and
the checks of pending writes. Counting on the replicas would need the final radius first, and then a second read at another time.
On those 3 ranges, 1,000 results took 51 ms and 10,000 took 0.4 s, mostly to read payloads that a nearer range then displaced.

## Wrong guesses

- A build was estimated at 5.5 µs a realistic row, a third of the result.
- A fixed budget of 64 blocks for a lookup made a filter that keeps 30% of tiny rows take 2.3 ms. Weighing it against the payload tests that it saves gave 1.2 ms.
- `omit_defaults` was assumed to drop an array-like struct's trailing fields. It does not, so for a while no query could reach a member of 0.5.0.
  The simulator's older peers decode with the current types, and did not notice.

## Left open

- A merge builds the index again from the payloads. It could copy the words' postings.
- Every member builds its own, because their segments differ.
- A damaged index is repaired like a segment, by a copy, although a build would do.
