# 10.205: no peer started with conda-forge's zstandard

- **Found by** an independent code review. The start ended in the traceback of an `AttributeError`.
- **Cause.** Payloads are compressed in batches, by two functions that a build against the system's library lacks.
- **Fix.** The start checks `backend_features`, and names the command that installs the wheel.
- **Rejected.** One call for each payload, which needs neither. Compression took 2.5 µs instead of 1.9 for 293 bytes, and 6.4 instead of 5.4 for 1,084, in one process without other threads (best of 5).
  But each call releases the GIL, so a merge beside a busy event loop would wait for it once a row. That effect was not measured.
- **Test.** `test_zstandard_without_batch_functions_is_refused_with_the_remedy`.
