# 8.193: a line break in a MySQL dump disabled the check for escapes

- **Found by** a model testing the fix of 3.9 with MariaDB's `INTO OUTFILE`.
- **Symptom.** `sync` succeeded, and doubled the backslash in another row's title. A TSV dump with a line break inside a cell could not be imported at all.
- **Cause.** MySQL writes a backslash before the line break itself. The reader took that for a backslash that no dump writes, and so for proof that all others were text.
- **Fix.** It is an escape, also at the end of a row's last cell, and `--backslashes escape` joins the lines. If each line has a vector, the row is refused.
- **Cost.** A TSV file with a backslash at its end or before a blank line, and whose other backslashes are all valid escapes, can need `--backslashes text`.
- **Limit.** MySQL's `\"` in a quoted CSV cell is not decoded. A row with its unescaped carriage return is refused.
- **Test.** `test_escaped_line_break_of_mysql_requires_option`.
- **A second model** found that the fix refused the title `D:\` in the last column of any row. A complete row on the next line now proves that backslash to be text: `test_final_backslash_before_complete_row_is_text`.
- **A third model** imported 17 such files on real peers, with other line breaks, delimiters and title rows. None was misread. The cost above remains: 0.4.0 accepted `D:\` in the last row.

**Closed in 0.6.** No row is evidence for another, and `--dialect mysql` or `mysql-csv` decodes the file: see [the fixed dialects](../file-dialects.md).
