# 10.46: `sync` still withdrew joined or skipped rows, and refused a title row

- **Found by** three scripts of an independent tester.
- **Cause.** [10.209](bug-10.209-text-rows-not-recognized.md) guessed from commas and spaces which lines are rows. A comma in a title or a space before a cell defeated it, and `Exported,2024-05-01` passed for data.
- **Fix.** The published sources are the evidence. The reader hashes the cells that would be sources in title rows and in the lines of quoted cells, and `sync` refuses to take a descriptor from such a source. The file alone is refused only if such a line has an address, a DOI, or a numbered source like the file's own.
- **Limit.** A row that was never published has no such evidence. If its source is a plain word, or its text has the delimiter, stray quotation marks join it to its neighbour as in 0.6.0: the file is valid CSV.
- **Test.** `tests/unit/files/test_damaged_text_files.py`, which is seeded, and `test_title_row_with_several_cells_is_no_data`.
- **Expected to fail.** `test_new_row_between_stray_quotation_marks_is_published_or_refused`.
