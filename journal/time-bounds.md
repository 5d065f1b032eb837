# Time bounds compare instants

## The problem

Release 0.5.0 compiled `{"utc": TIME}` into intervals of *text* ([8.142](bugs/bug-8.142-timestamp-order.md)). That was right only for stored times with a `T` and `Z` or `+00:00`.
On real peers, `gte 2026-03-01T00:00:00Z` omitted pandas' `2026-03-01 12:00:00+00:00`, and returned `2026-03-01T00:30:00+02:00` and `unknown`.
The page ignored offsets. A naive timestamp as a bound had the same fault as the first: it was sent with a `T`, which sorts after the space that `to_csv` writes.

## Options

| Option | Verdict |
|---|---|
| More text intervals, one set for each offset | Rejected unbuilt. 2,879 offsets and 3 separators give thousands of intervals, and no interval excludes February 30. |
| Widen the bound by a day, and test the hits in the coordinator | Rejected unbuilt. It breaks `distinct` and the radius, and returns up to two days of rows from each range. |
| Convert times to UTC when they are written | Rejected. It changes publishers' data, and leaves the stored rows as they are. |
| Parse the time in the search kernel, and index its key | **Chosen.** |

A time key is 5 bytes that hold twice the seconds, plus 1 for a leap second, and then the digits of the fraction. So no fraction is rounded, and the field index,
which only compares byte strings, needed one flag. The clause keeps its text intervals too, because one element of a list must satisfy all operators, and clients of 0.5.0 mix text and `utc` bounds.

## Why there is also `time`

`utc` matches only RFC 3339. Three callers need more: a naive `datetime` or `datetime64`, whose stored form has no offset; the page, where `2020-06-01` must match dates; and a date on the command line.
Sending a naive bound as `utc` would have missed every value that the same client stores. The page could have widened its bounds and tested the rows itself, but it gives up after 10,000 rows.
`time` is the same parser without the strict check, and replaced the page's own time arithmetic. One index serves both, since it only has to return a superset.

Equality still compares text. Making `in` a union of text and instants would have needed a second list in each clause, for a rare query that two bounds can express.

## Rings with members of 0.5.0

- **Wrong guess.** The interval was first a fourth field of `Clause`, with `omit_defaults`. msgspec writes the trailing defaults of an `array_like` struct anyway, so 0.5.0 would have refused *every* filter.
  A test of the encoded length caught it. The interval now takes the position of the boolean `is_negated`, since a time bound is never negated.
- An old replica's refusal counts as a failure of its range. So the coordinator refuses first, and names the member. Routing to the upgraded members would answer sooner in an upgrade, but needs a version rule in each path that chooses a replica.
- An old *coordinator* accepts `utc` and compares text, and a replica cannot tell. It accepts only the suffixes `Z` and `+00:00`, so the clients write `z` and `-00:00`, which it refuses. Other HTTP clients of such a peer get its old answer.
- A ring of 3 real peers was upgraded one at a time, with 3 time bounds sent through each peer at each step. All 27 before the last step were refused, and all 9 after it were right. A text filter was answered throughout.

## Cost

One segment of 200,000 rows in 16 dimensions, top 20, on a busy shared host. Each figure is the mean over 100 vectors of the best of 15 tries; 3 alternating runs.

| | 0.5.0 | Now |
|---|---|---|
| A number bound that keeps 10% | 0.99 to 1.35 ms | 0.80 to 1.11 ms |
| A `utc` bound that keeps 10% | 1.14 to 1.41 ms | 1.07 to 1.35 ms |
| A `utc` interval that keeps 0.05%, with its index | 84 to 118 µs | 100 to 119 µs |
| Building that index | 127 to 150 ms | 114 to 127 ms |

The differences are within the host's noise. The parser first took 4.7 s to compile, because numba compiled its helpers again for each literal offset. Without literals it takes 2.3 s (one run each).

## Tests

`tests/unit/index/test_time_bounds.py` compares the kernel, the index, the oracle and the standard library. The clients' side is in `tests/unit/client/test_utc_bounds.py`,
and the mixed ring in `tests/unit/coordinator/test_time_bounds.py`.
