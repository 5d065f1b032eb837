# 2.7: a batch was sent after Ctrl-C and `settle_writes`

- **Found by** a model testing the clients.
- **Symptom.** 4,999 rows appeared after `settle_writes` had returned, and undid a later write.
- **Cause.** A worker thread that had passed the cancellation check, but had not yet set its call, was skipped.
- **Fix.** A worker records its write first and checks the flag second. The caller sets the flag first and reads the records second, so one of them sees the other.
- **Cost.** None.
- **Tests.** `tests/unit/client/test_write_outcomes.py`.
