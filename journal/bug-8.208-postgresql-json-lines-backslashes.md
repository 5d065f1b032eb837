# 8.208: JSON Lines from PostgreSQL's text `COPY` keep doubled backslashes (open)

- **Found by** a model testing files from other programs. Release 0.4.0 has it too.
- **Symptom.** After `COPY (SELECT row_to_json(...))`, a title's line break is published as a backslash and an `n`.
- **Cause.** The text format doubles each backslash of the JSON. `--backslashes` applies only to CSV and TSV.
- **No fix.** The file is valid JSON Lines, with the same bytes as a correct file whose title has a backslash. A refusal would stop each correct file whose only escapes are in Windows paths or LaTeX.
- **Test.** `test_json_lines_in_text_dump_are_restored_or_refused`, expected to fail.
