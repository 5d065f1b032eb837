# Fixed dialects instead of guessing

## The problem

Release 0.5.0 inferred a file's dialect from all its rows: which cells were quoted, whether every backslash was a valid escape,
whether a hashtag looked quoted. Each fix added a rule, and each rule left a pair of writers with the same bytes and other values
([8.34](bugs/bug-8.34-dump-loses-quotation-marks.md), [8.207](bugs/bug-8.207-readr-doubled-quotation-marks.md),
[3.8](bugs/bug-3.8-old-csv-backup.md), [8.193](bugs/bug-8.193-mysql-escaped-line-break.md)). A new row could also change how an old one was
read. The rules took 351 lines in `dialect.py` and `quoting.py`. The earlier entries rejected a refusal because it stops files that 0.4.0 read.

## The decision

`--dialect` names one decoder of `decoders.py`. Without it, commas and semicolons mean RFC 4180, and a file with tabs or `|` is refused
at the first published text that has a quotation mark or a backslash. The error runs every decoder on that row and prints the results,
so a user who does not know the writer can choose by the value.

| Question | Chosen | Rejected |
|---|---|---|
| Every lenient decoder reads `5" disks` alike | Refuse it too | Accepting makes the rule depend on the list of decoders, so a new decoder would refuse more files. |
| A quoted header suggests `csv` | Refuse it too. Every TSV by pyarrow therefore needs the option. | R's `write.table` quotes its header too, and escapes with backslashes. |
| Marks in a vector or an ignored column | Accept | A quoted number has one valid reading. A wrong split changes the cell count or joins two vectors, and both are refused. |
| A leading apostrophe in an ordinary CSV | Text. Refused only where 0.5.0 documented it as an escape: before a source that an export escapes, a null marker or an error value. | Always text would make a nightly `sync` replace the source `Total` by `'Total`. Always refusing would stop the title `'#MeToo' tweets`. |
| `NULL`, `NaN` and `--na` | Kept. They depend only on the header and the cell's own row. | Strict RFC 4180 would publish `NULL` over real titles, which was an earlier bug. |
| An export without marks | Refused until `--dialect`, in JSON Lines too | It may be cut ([3.4](bugs/bug-3.4-truncated-backup.md)), and the exports of 0.3.0 and 0.4.0 look alike. |
| A dialect that contradicts a marked export, or a writer's dialect for JSON Lines | Refused | Ignoring it would suggest that `--dialect postgresql` repairs [8.208](bugs/bug-8.208-postgresql-json-lines-backslashes.md). |

Parquet follows the same rule. A time that is flagged as UTC, and a timestamp at its type's limit, are refused whoever wrote them.
That also refuses fastparquet's `NaT` in a timestamp column written with `has_nulls=False`, which 0.5.0 read as null.

## Wrong guesses

- **That 0.5.0's exports need a third decoder.** 0.5.0 omitted the apostrophe where it would open a quotation, but never wrote a cell that
  0.4.0's rule decodes differently. One decoder reads both, so the export went back to 0.4.0's simpler rule.
- **That `csv.reader(escapechar=...)` decodes a dump.** It drops the backslash of `\n` and `\N`. Escaping each escape first lets it split
  the rows, which replaced our own joining of cells and also reads MySQL's `\"`.
- **That MySQL escapes line breaks.** The real server escapes only the line feed of CRLF, so 2 of its 27 files were refused. A bare
  carriage return is now text in the dialects with backslashes.
- **That a space before a quotation mark can always be skipped** when locating the raw cells. `csv` skips it only after a spaced header, so
  stray marks in two ignored columns hid a quoted source. A comparison of all decoders on 40,000 random files found it. Of the 9,942 that
  are now accepted without an option, 2 still differ from another decoder: stray marks in an ignored column join two rows, and
  a further quoted cell defeats the check for joined vectors. Both have a space after each tab, and axis columns on both sides of the text.

## Checks

Real writers wrote 25 awkward titles, singly and in two sets: 27 files for each writer and format. Python's `csv`, pandas, pyarrow, DuckDB,
Polars, PostgreSQL, R and readr wrote CSV; all but R wrote TSV; pandas and DuckDB wrote JSON Lines and Parquet; MySQL wrote both of its forms.

| Files | Without an option | With the writer's dialect |
|---|---|---|
| CSV, JSON Lines, Parquet | Exact | Exact |
| TSV | Exact or refused | Exact |
| readr's, with a missing title, or with an unquoted tab or line break | Refused | Refused; the first needs `--na` |
| MySQL's CSV | 11 exact, 10 refused, **6 with its backslashes** | Exact |

The last row is the cost of RFC 4180: those files are valid CSV with other values. 0.5.0 refused them only if some cell was `\N`.

Of 261 variants of four samples, as people and spreadsheets save them, 4 changed their result. All are TSV with a quoted
published cell, and their refusal names `--dialect`. None was misread. Exports of 35 awkward rows by the real 0.3.0, 0.4.0 and
0.5.0 restore exactly in all four formats, and are the fixtures in `tests/unit/files/exports`.

## Speed

200,000 rows with 16 dimensions, alternating with 0.5.0 on 4 cores at a load average of 14 to 25. `import` found every row unchanged.

| Seconds: median (range), 3 runs | 0.5.0 | Now |
|---|---|---|
| `import`, CSV | 8.5 (8.3 to 8.5) | 8.1 (7.9 to 8.8) |
| `import`, TSV | 8.8 (8.7 to 9.0) | 8.0 (7.5 to 8.2) |
| `import`, JSON Lines | 8.2 (7.7 to 8.5) | 8.4 (8.0 to 8.5) |
| CPU of reading alone, CSV | 3.8 (3.7 to 3.8) | 3.3 (2.8 to 3.4) |
| The same, TSV | 4.6 (4.4 to 4.7) | 3.7 (3.6 to 3.7) |
| The same, JSON Lines | 3.5 (2.8 to 4.0) | 3.9 (2.4 to 3.9) |
| The same, JSON Lines, 8 further runs | 3.9 (2.8 to 4.0) | 3.9 (3.6 to 4.1) |
