# Files, exports and filters under an independent test

The changes for [dialects](file-dialects.md), [export proofs](export-proof.md), [filter mistakes](filter-mistakes.md) and
[topic spaces](required-topic-space.md) were tested from the user documentation, on local clusters of 3 to 15 real peers.
The aim was a silently wrong result, a needless refusal, or a deletion of a row that should have stayed.

## Found and fixed

| Finding | Evidence | Rule now |
|---|---|---|
| `restore` of an export that another program had saved again added a second descriptor for each rounded vector, and exited with 0. | 234 of 300 rows after rounding to 9 decimals, as a spreadsheet does; 172 after pandas' `to_json` | `restore` refuses a row whose publisher, source and vector do not give its id's digest. |
| An export's record declared the topic space of vectors that had been replaced. | pyarrow's `set_column` and `jq` both keep the record. `sync` replaced all 300 vectors with no declaration. | The record declares the space only if every row has its digest. |
| `sync` of a partial export deleted the rows of the missing range once the record was gone. | `grep` and `jq select` can drop the first row, and pandas drops Parquet's metadata. One range of 200 is below every guard. | Every row of an incomplete export has `topicring_partial`. With that field and no record, nothing is deleted. |
| Repeated rows hid the loss of as many others from the row count. | `restore` deleted 10 rows. | A repeated row shows an edit. |
| MySQL's CSV with `\N` was published with doubled backslashes. | 0.5.0 refused such a file. | A CSV file with an unquoted `\N` and a published escape needs `--dialect`. |
| Three stray quotation marks in ignored TSV columns joined two rows. | Constructed. None of 30,000 random files with stray marks lost a row. | Quoted lines that each have the header's cell count need `--dialect`. |
| `--filter metadata.license=CC0`, `year_gte=2015` and `licence__exact=CC0` found nothing, with exit code 0. | 113 spellings were tried. | A field that no descriptor has is refused if it resembles one of the 100 nearest descriptors' fields. |
| `..2015`, `2015-`, `$gte:2015` and `'$LICENCE'` as values found nothing. | The same 113 | They are refused unless a descriptor has that value. |
| Bounds such as `1-Jun-20`, `Mon, 01 Jun 2020 00:00:00 GMT` and `>=2015` were compared as text. So were `Jun-20`, `Q1-2024` and `now-7d` on the page. | Of 19 spellings on the page, 6 were compared as text. `June` still is. | They are refused. |

The first two share one cause: the record was trusted for rows that it no longer described. An id ends in a digest of the publisher, the source and the vector,
which is the same in every exchange and release. So the reader checks each row without a request, and exports of 0.3.0 are checked too.

## Options that lost

| Question | Rejected | Why |
|---|---|---|
| Detecting an edit | A digest of the whole file in the record | It misses exports without a record, and an edited title would void the topic space. |
| A lost record | The record in every row | It has about 200 bytes for each missing range. |
| A lost record | Deleting nothing whenever ids come without a record | Every export of 0.5.0 is like that, and editing one for `sync` is documented. |
| MySQL's CSV | Refusing every `\N` | It refuses files that are read correctly. The chosen refusal depends on other rows, but no value does. |
| Joined rows | Refusing every quoted cell with a tab and a line break | That is valid output of pandas, in a column that is not even published. |
| A misspelt field | Refusing every field that no descriptor has | A script may filter on a field before anyone publishes it. |

## What held

| Tried | Count | Result |
|---|---|---|
| Undoing a bad `sync`, as the administrator and as the publisher | 6 formats, twice each, and a pipe | Equal to the export |
| Exports of the real 0.3.0, 0.4.0 and 0.5.0, with 360 awkward rows of two publishers | 4 formats, 2 metrics: 24 files | All restored exactly. The 12 without an end mark needed `--dialect`. |
| Exports while a publisher moved its 50 sources | 10 | All proven, with all 50 |
| Exports with 5 of 15 peers killed | 5 | Exit code 3 with `--allow-partial`, after 16 s; otherwise no file, after 60 s |
| Restoring those partial exports with a large `--max-delete` | 3 formats | None of the 6,518 rows in the missing range was deleted. |
| The nightly unit's command line, with an unreachable first URL or a range down | 2 | Exit codes 0 and 3. The unit passed `systemd-analyze verify`, but did not run under systemd. |
| Time bounds with 7 offsets on 400 stored values, against a separate brute force | 2,140 queries through HTTP, batches, both clients and the command; 25 on the page | All equal |
| Valid filters on the real 0.5.0, on this code, and from a client of 0.5.0 | 1,500 random ones; 30 through the command | The 1,500 were equal. Four of the 30 differ as documented: `True`, `False`, `None` and an empty value. |
| Misspelt keys of a query's body | 8 | All refused |
| Writes with no or another topic space, through HTTP, both clients and the commands | 24 | All refused |
| Variants of three sample files, as people and spreadsheets save them | 150 | No misread. The 4 refusals of valid content are TSV with quoting, and name `--dialect`. |
| `examples/text_search.py` with the real model | 1,337 rows | Every column arrived, and the search found `numpy.linalg.solve` first. |

## Left as it is

- `restore` exits with 0 when it keeps rows for lack of proof, and counts them in its summary. With an export of an earlier release it deletes nothing.
- With `--max-delete`, restoring a partial export withdraws a source whose only earlier vector was in the missing range. Without that option, it refuses.
- An export of one `--source` that loses its record is a catalog for `sync`. The limit on withdrawals then applies.
- MySQL's CSV without any `\N` is valid RFC 4180, and keeps its doubled backslashes, as in 0.5.0.
- A value in another letter case, or a number as a bound on a field that is stored as text, is a valid filter with an empty answer.
