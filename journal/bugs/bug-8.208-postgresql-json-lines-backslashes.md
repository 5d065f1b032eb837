# 8.208: JSON Lines from PostgreSQL's text `COPY` keep doubled backslashes

- **Found by** a model testing files from other programs. Release 0.4.0 has it too.
- **Symptom.** After `COPY (SELECT row_to_json(...))`, a title's line break is published as a backslash and an `n`.
- **Cause.** The text format doubles each backslash of the JSON. `--backslashes` applies only to CSV and TSV.
- **No fix.** The file is valid JSON Lines, with the same bytes as a correct file whose title has a backslash. A refusal would stop each correct file whose only escapes are in Windows paths or LaTeX.
- **Failed attempt.** Three prototypes of a refusal read 9 model-written titles with escapes, each as a dump and as correct JSON Lines. Each refused a correct file:

  | Every backslash is doubled, and the line | Dumps refused | Correct files refused |
  |---|---|---|
  | Is valid JSON with them halved | 9 | 5, such as `$\beta$ decay` |
  | Also has 4 in a row | 6 | 1: `\\nas\runs` |
  | Also has `\\n`, `\\r` or `\\t` before no lowercase letter | 3 | 2, such as `D:\n2o` |

- **Limit.** A dump with a quotation mark in any string is invalid JSON, and is refused. With PostgreSQL 15, `psql -At` and `COPY ... CSV HEADER` keep every title.
- **Test.** `test_json_lines_in_text_dump_are_restored_or_refused`, expected to fail.

**Not a bug since 0.6.** The file is valid and holds those values, as docs/file-formats.md says: see [the fixed dialects](../file-dialects.md).
