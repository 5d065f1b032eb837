# 8.123: a peer without a group exited when its disk failed

- **Found by** a model reviewing the fix of 5.3.
- **Symptom.** A peer that fitted no range exited with 1 when its data directory was moved. Release 0.4.0 keeps running.
- **Cause.** A join attempt is a task whose `DiskFailedError` the main loop handles. Since 5.3, any failure of such a task also ends the process.
- **Fix.** The task returns the error, and the main loop raises it.
- **Cost.** None.
- **Test.** `test_peer_without_a_range_survives_a_disk_failure`.
