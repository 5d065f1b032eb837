# 10.209: with `--text-column`, rows were joined, skipped or invented

- **Found by** an independent tester, in three forms, each with exit code 0. Two stray quotation marks joined rows, and a sorted file's rows above its header were skipped as titles; `sync` withdrew both. The second header of two concatenated files was published as a descriptor.
- **Cause.** A vector tells a row from anything else. Without one, only a source with a URI scheme did, which a bare DOI lacks.
- **Fix.** A line is a row if it has the header's cell count, a source and a text, and no space after a delimiter, as prose has. A row with the names of the source and text columns is refused.
- **Cost.** A quoted text with a line such as `1,000 cores`, in a file of two columns, now needs `--dialect csv`. The error says so.
- **Test.** `tests/unit/files/test_text_rows.py`.
