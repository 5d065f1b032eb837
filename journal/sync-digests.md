# A `sync` that costs what changed

**Problem.** An unchanged `sync` of a million rows took 27 s, and downloaded every payload and vector. Its memory grew with the catalog, its batches had rows
of every range, and only the machine that had interrupted a large run could finish it ([3.21](bugs/bug-3.21-sync-repetition.md)).

## The comparison

The peers list each id with the XXH3-64 of its payload, from memory. The id already covers the publisher, the source and the vector, and the client computes its last
16 bytes without the grid. A changed row is missed with a probability of 2^-64, as with the hashes that 0.5.0 compared. 128 bits would have cost each member 8 more bytes a row.

The digests are only a filter before the old comparison, which gets all rows of the sources that differ. So the guards are unchanged, and against a peer of 0.5.0
the filter just passes everything. Arrays are spilled to a temporary file in 4,096 hash buckets, and read in partitions of 250,000 entries: by digest for the
filter, and by source for the comparison.

A row with a text has no id before it is embedded, but its payload has the text's digest. It is matched by the payload's digest alone, and only if no third
entry has that digest. A false match then needs a new row and a removed descriptor to collide.

**Wrong guess:** that the listing was most of the cost. It was about a third. The rest was the validation of the file, at 15 to 25 µs a row.

| Option for the validation | Verdict |
|---|---|
| Remember each line's digest from the last run | Needs state on one machine again. |
| A second, columnar parser for plain lines | By estimate 7 to 8 µs a row, for CSV only, and every rule would exist twice. |
| **Blocks of lines in worker processes, with a copy of the reader** | Chosen. It saves no CPU. |

Rules such as the decimal separator depend on earlier rows. A worker therefore pickles its reader before and after the block, and any difference sends the block back to the main
process. So a later rule with state needs no change here. The first version accepted no block at all, because one flag changed from a class attribute to an equal instance attribute;
the test now counts the accepted blocks.

## Each change by itself

`benchmarks/sync_costs.py`: an unchanged CSV file of tiny rows. The client and 5 peers shared 4 cores, at a load average of 30 to 70 on the machine.

| | 0.5.0 | Digests | And 4 workers |
|---|--:|--:|--:|
| 200,000 rows, one run: s | 7.4 | 4.7 | |
| 1,000,000 rows, three alternating runs: s | 38.8 (35.9 to 39.0) | | 11.2 (9.8 to 12.0) |
| CPU of the client, s | 31.8 | | 22.5 |
| With 1.7% of the rows changed: s | 35.7 (33.1 to 38.6) | | 13.6 (12.7 to 14.5) |
| CPU of the peers in that run, s | 5.4 | | 2.5 |

With a stub for the peers, 20 million rows of 2 dimensions from a pipe took 299 s when all were new, and 104 s when none was. The main process
needed at most 358 MiB, a worker 66 MiB, and the temporary file 4.6 GiB.

Of 10 s for a million rows, validation took 7.8, the listing 1.2 and the matching 0.9. More cores shorten only the first. Parquet is still read by one process.

## Resuming anywhere

Between its registrations and its deletions a source has both vectors, which looks like a file that has lost its second topics. 0.5.0 kept the plan on the client's disk.

| Option | Verdict |
|---|---|
| The digest of the checked file, in the exchange | New replicated state, and it helps only if the same file is repeated. A nightly job has another. |
| **Rounds that stay below the guard** | Chosen. 0.5.0 had rejected it, to delete nothing before every registration. Now that holds for each source. |

Moving all of 200,000 vectors took 100 rounds and 36 s, against 28 s. With a long round trip, the rounds cost more. Two orders matter:

- Sources that lose rows go first. Their surplus counts against the guard, so each round makes the next one larger.
- A source that gains rows gets its shortest ones first. Otherwise a repetition sees a titled row replaced by an untitled one, and asks for `--remove-field`.

A source that alone moves more rows than the guard allows still needs `--max-delete` after an interruption.

## Key order

A batch of 5,000 random rows has some for every range. `sync` sorts up to 250,000 rows at a time by key, and shuffles whole batches, so that the concurrent ones go to different ranges.
A client has no grid, so a peer computes the ids of new rows first.

That loses in a small ring. With 25 peers in 5 ranges, a first run of 100,000 rows took 7.8 and 9.2 s sorted, and 5.5 and 6.5 s unsorted: the ids cost the peers about 13 µs a row, and the entries
were full anyway. A batch's ids so cost 65 ms, and waking a member costs about 0.6 ms, so rows are sorted from 128 peers on. That threshold is arithmetic: no larger ring was measured.

A moved source's old row is deleted by its id, so no row costs a lookup by source.
