# 8.134: a rewrite that kept the modification time was not seen

- **Found by** a model testing the fix of 3.7.
- **Symptom.** While `sync` read 40,000 rows, the same rows were written in another order: by `cp -p` between files with one fixed time, or through a memory map.
  It planned to withdraw a source that both versions have.
- **Cause.** Only the size and the modification time were compared.
- **Fix.** A hash of the content is compared too. The change time would refuse a safe replacement by rename.
- **Cost.** A file is read twice more, also a Parquet file's unused columns.
- **Test.** `test_rewrite_that_keeps_modification_time_is_refused` in `tests/unit/files/test_dialects.py`.
- **A second model tried** pipes, standard input at an offset, gzip, and a rename, `chmod` and `cp -p` during the read. Only the last is refused. A cached Parquet file of 1 GB took 0.8 s, against 0.6 s in 0.4.0, in one run each.
