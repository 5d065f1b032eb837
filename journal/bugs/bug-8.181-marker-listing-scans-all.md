# 8.181: each overdue registration scanned all of its publisher's source markers

- **Found by** a model testing the fix of [8.157](bug-8.157-late-registration-revives-source.md) on 5 real peers. It was a regression of that fix, and was never released.
- **Symptom.** After 20,000 deletions by source in 35 s, registrations with keys 8 s old and `timeout_ms=2000` fell from about 1,100 to 51 a second. With keys 100 s old, 256 of 320 failed.
- **Cause.** The leader of the markers' range iterated over all of the publisher's markers on its event loop, and returned every later one.
- **Fix.** The request names the batch's sources, and the leader does one binary search for each. The same runs gave 977 a second, and 17 failures of 320.
  The keys that are 100 s old still got only 11 a second: over 16,384 later rows need the scan of [2.5](bug-2.5-write-after-deadline.md). Markers bring their range to that count sooner.
- **Cost.** The entry peer hashes the source of each overdue row, and sends 16 bytes for it. Batches of 10,000 rows took 0.46 to 1.0 s when overdue, and 0.41 to 0.52 s otherwise.
- **Test.** `test_overdue_registration_reads_only_the_markers_of_its_sources` in `tests/simulation/test_source_markers.py`.
- **Attempt to break it.** On 5 real peers of a busy machine, with the markers as a quorum read, keys 8 s old got 375 a second before 20,000 deletions and 321 after. Keys 100 s old still got 11, and each of 100 withdrawn sources was refused.
