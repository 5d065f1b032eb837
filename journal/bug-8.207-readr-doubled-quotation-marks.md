# 8.207: readr's doubled quotation marks are published doubled (open)

- **Found by** a model testing files from other programs. Release 0.4.0 has it too.
- **Symptom.** `readr::write_tsv` writes the title `5" disks` as `5"" disks`, and `import` publishes that.
- **Cause.** The writer doubles the mark, but does not quote the cell. Only a quoted cell has escapes.
- **No fix.** A TSV writer without quoting, such as a database, writes the same bytes for the title `5"" disks`, so no reader gets both right.
  A refusal would be possible, but would stop those files, and no option could then import readr's.
- **Test.** `test_quotation_mark_that_readr_doubled_is_restored_or_refused`, expected to fail.
