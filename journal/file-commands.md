# Import, export and sync

## The problem

A catalog is a file that a person or a nightly job wrote. A misread number or source changes an id
without any error, and `sync` then deletes the correct descriptor. The commands must prefer a
refusal to a guess, and still handle a million rows.

## Decisions

The rejected options here were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| CSV reader | The standard `csv` module, and one msgspec call for a row's numbers | `pyarrow.csv` should be faster, but row numbers, ragged rows and the decimal rule would need a second, columnar validator next to the one for JSON Lines. |
| Validation in `import` | Parse once into a temporary file, then send | Sending while parsing publishes half of a bad file. Parsing twice excludes pipes, and the file can change in between. |
| Comparison in `sync` | The source and the canonical float32 bytes | Computing ids loads numba in the client. |
| Decimal separator | The first number sets it; an ambiguity is refused after the last row | The delimiter alone misreads `1.234` between semicolons. |
| Truncation in the last cell | Refuse an unterminated last row only if it is not already published and the sync is destructive | Requiring a final line break refuses many edited files. |
| Failed export to a pipe | Append a line that is invalid in every format | The exit code is lost in `export > file; sync file`. Closing a Parquet writer after an exception even writes a valid footer. |

A limit on withdrawn sources is not enough by itself. An export is sorted by topic, so with two
independent topics for each source, losing 20% of the rows withdraws only 4% of the sources. `sync`
therefore also limits the descriptors that are deleted without a replacement.

## What 160 variants of three sample files showed

One was misread: a row of column sums was published as the source `Total`. Such labels are now
refused, from a short list. Comparing the last row with the column sums would cover every language,
but would refuse the valid rows (1, 0), (0, 1), (1, 1). JSON syntax errors gave only a byte offset,
and now show the text. Titles in NFD or with no-break spaces stay verbatim, on purpose.

## Misreads and losses that remained in 0.3.0

Each of these gave exit code 0. The rejected options were reasoned about, not built.

| Fault | Chosen | Rejected |
|---|---|---|
| Two stray quotation marks merge rows | Refuse a record in which two physical lines each hold a vector; `--no-quoting` reads such a file | Unquoted TSV misreads spreadsheets and our own export, and leaves CSV open. Refusing every multi-line cell refuses real abstracts. |
| A file ends in `0.` | Without a final line break, refuse a last coordinate that ends in its separator, or has fewer decimals than all of 60 or more before it | Comparing with its column alone refuses a row that was appended by hand. A cut title, or `0.9` for `0.95` in a tiny file, cannot be detected. |
| Placeholder sources | Refuse, from a list; an exported row is exempt, so that a backup always restores | Skipping them would withdraw the real source in a `sync`. In metadata, `NA` and `None` stay: they are a country and a licence. |
| Erased fields | Read what is published, and require `--remove-field NAME` | Merging makes a field impossible to remove. One flag for all fields would stay in a nightly job forever. A field also vanishes when a source gets a new vector, so `sync` compares by source too. |
| Embedding noise | Keep the stored vector within 1e-5 of its norm, and 2e-5 absolutely | Rounding to a grid still moves the values near a grid line. The reported noise is 2e-7 for each coordinate, so 8e-7 in 16 dimensions. The absolute bound keeps a large coordinate from hiding an edit of a small one. |
| An export cannot be restored | A `publisher` for each row, for administrators | One for each request needs thousands of small requests, because an export is in id order. |

`--max-delete 0` used to disable the limit on omitted descriptors, so the strictest setting was the
least safe. That limit now stays, unless N covers it.

Another 164 variants of CSV, TSV and JSON Lines samples found no misread. A NaN in JSON Lines was
refused only as malformed JSON, and is now named.

## The cost of reading before writing

CSV, 16 dimensions, 5 local peers, alternating with 0.3.0 at a load average of 12 to 42. Wall seconds.

| 200,000 rows | 0.3.0 | Now |
|---|---|---|
| First `import` | 7.8, 8.1, 8.1 | 7.5, 9.5, 9.3 |
| Unchanged `import`, listing and then writing every row | 8.5, 7.9, 8.6 | 9.9, 11.0, 10.8 |
| The same, skipping unchanged rows | 12.0, 12.6, 10.2 | 6.6, 7.5, 6.1 |
| `import` that changes every title | 9.4, 7.5, 9.3 | 12.7, 12.9, 13.4 |
| Unchanged `sync` | 6.1, 6.7, 6.0 | 6.0, 6.4, 6.3 |

The guess that a listing thread would hide behind the validation was wrong: both need the GIL. A switch
interval of 0.5 ms and 8 concurrent batches changed nothing measurable (100,000 rows: 5.5 and 5.9 s before,
5.5 to 6.3 s after). Skipping unchanged rows pays for the listing, but only with 5 voters: in a smaller
group a row is readable before it is on 3 disks. An import that changes every row is 1.4 times as slow as
before; that is the price of the check.

`sync` held every row as Python objects. With rows in a temporary file and three 64-bit hashes for each in
memory, 1M unchanged rows take 185 MiB instead of 600, in the same time (29 s and 30 s). When every vector
has noise, it takes 340 MiB and 52 s, and writes nothing.

## Speed in the first version

200,000 rows of CSV, 16 dimensions, 5 local peers. The variants ran alternately, three times each,
on a 32-core machine with a load average above 30, so wall times are noisy.

| Unchanged `sync` | Wall, s | User CPU, s |
|---|---|---|
| First version | 7.5, 7.9, 7.9 | 6.1, 6.5, 6.2 |
| Only a garbage collection threshold of 500,000 | 5.0, 5.4, 5.7 | 3.6, 4.0, 4.3 |
| Only validation batches of 500 rows instead of 10,000 | 6.1, 6.7, 7.0 | 4.7, 5.3, 5.4 |
| Only prefetching the next page | 5.4, 6.8, 7.7 | 4.8, 5.9, 6.8 |
| All three | 5.1, 5.6, 5.7 | 4.3, 4.6, 4.9 |

For `sync`, the other two changes add nothing measurable to the threshold. Prefetching stays because
of `export`, where Arrow releases the GIL. The largest gap between formats was there: CSV took twice
the CPU of JSON Lines.

| `export` to CSV | Wall, s | User CPU, s |
|---|---|---|
| First version | 5.3, 5.5, 6.1 | 3.7, 3.6, 4.0 |
| With the threshold | 4.1, 4.2, 5.1 | 2.6, 2.5, 2.7 |
| And prefetching | 3.1, 3.8, 4.4 | 2.6, 2.8, 2.4 |
| The same, in a second series | 3.6, 4.5, 4.7 | 2.5, 2.6, 2.6 |
| And formatting each coordinate once | 3.4, 3.7, 4.3 | 2.2, 1.9, 2.4 |

The shortest decimal of a float32 does not always survive parsing through float64. The first writer
formatted, parsed, compared and formatted again. Running that comparison over all 1.48 billion
float32 magnitudes up to 1e15 found one failure, 7.038531e-26. The writer now formats once, and uses
float64 digits for a batch that holds this value.

## The cost of the comparison

`import` reads the published metadata before it writes. For over 1,000 rows it always listed the publisher's catalog, so
10,000 rows took 9.9 s beside 1M published ones, against 0.8 s in 0.3.0. A client cannot know a catalog's size, and choosing by
the exchange's size would send a small publisher's large file through queries. So the listing starts as before, and gives way to batches
of queries once it has 20 times the file's rows. With 600,000 published rows, the import then took 3.1 to 4.0 s.

An import that changes all of 200,000 rows took 10.8 s, with 6.4 s of CPU, on a busy machine. It now skips the old row wherever
the new one has every published field, which was not measured by itself. The listing remains; `--remove-field '*'` avoids it.
