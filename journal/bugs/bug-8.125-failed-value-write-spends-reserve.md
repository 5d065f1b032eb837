# 8.125: the probe of a full disk deleted the reserve for fences and revocations

- **Found by** a model reviewing the fix of 1.14. Shown only in a unit test.
- **Symptom.** After a failed probe of 2 MiB, another process could take the reserve's space, and a later value was not stored.
- **Cause.** Any value that met a full disk freed the reserve, and only a successful write restored it.
- **Fix.** A failed write restores it too. Another process can still take the space during the write.
- **Cost.** None.
- **Test.** `test_values_are_stored_on_a_full_disk[True]`.
