# 10.513: the short end of an interval replaced the start's offset

- **Found by** an independent tester's script: `2007-12-14T13:30-05:00/15:30` ended at 05:00 UTC of the next day.
- **Cause.** The end replaced the start's last characters, which were its offset.
- **Fix.** Both offsets are removed first. An end with a time and no offset has the start's, also if it is written in full.
- **Test.** Five cases of `temporal` in `tests/unit/harvest/test_documents.py`.
