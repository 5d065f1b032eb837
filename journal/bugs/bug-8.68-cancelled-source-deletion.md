# 8.68: a cancelled deletion by source still deleted

- **Found by** a model that tested write ordering on real processes.
- **Symptom.** An entry peer paused during a deletion by source. The client cancelled the guard id, as the HTTP documentation said, and `sync` found the descriptor unchanged. The peer then resumed and deleted it.
- **Cause.** The guard stops only an attempt that has not been recorded yet. The Python clients' `settle_writes` also cancels each of the source's ids, but the documented steps and the portal example did not.
  Nor did `delete_source` cancel an earlier, unknown deletion for the descriptor that it keeps.
- **Fix.** Unless the guard is `prevented`, the example and the documented steps list the source and cancel its ids. `delete_source` cancels for `keep`.
- **Rejected.** A peer cannot do this for the guard id alone: the guard's record holds no source, and a second check before deleting would only move the pause.
- **Cost.** Cancelling a started deletion needs every range.
- **Tests.** `tests/integration/test_portal_example.py`, `tests/unit/client/test_source_deletion.py`.
