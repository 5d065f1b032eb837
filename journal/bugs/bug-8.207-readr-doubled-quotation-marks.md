# 8.207: readr's doubled quotation marks are published doubled

- **Found by** a model testing files from other programs. Release 0.4.0 has it too.
- **Symptom.** `readr::write_tsv` writes the title `5" disks` as `5"" disks`, and `import` publishes that.
- **Cause.** The writer doubles the mark, but does not quote the cell. Only a quoted cell has escapes.
- **Fix.** A TSV file is refused if a published cell has `""` beside a letter, digit or underscore, and no row has a single mark. The error names readr and its `quote = "needed"`, which works with readr 2.2.
- **Rejected: removing one mark.** A writer without quoting, such as a database, writes the same bytes for the title `5"" disks`.
- **Cost.** That writer's file needs `--no-quoting`.
- **Open.** If every mark is isolated, as in `a "" b`, it is still published doubled. A refusal would stop correct titles with an empty string, such as `alt=""`.
- **Tests.** `test_tsv_with_only_doubled_quotation_marks_requires_option`, and `test_isolated_quotation_mark_that_readr_doubled_is_restored_or_refused`, expected to fail.

**Closed in 0.6.** Such a cell is refused until `--dialect` names the writer, and `readr` decodes it: see [the fixed dialects](../file-dialects.md).
