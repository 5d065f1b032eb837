# 8.144: a withdrawal ended an export while a source was still hidden

- **Found by** a model testing the fix of 8.84, with a proxy that timed real writes between an export's pages.
- **Symptom.** A source moved during two listings, and another was withdrawn before the count. The export lacked the first, with exit code 0 and no message.
- **Cause.** A listing was compared only with the count after it, in which the withdrawal offset the hidden source.
- **Fix.** It must also equal the count before it.
- **Cost.** One more count, and at times one more listing of a publisher that has just written.
- **Test.** `test_withdrawal_does_not_mask_hidden_source` in `tests/unit/files/test_export_during_updates.py`.
- **A second model tried** exports beside `sync`, `import` and `delete --publisher`, and after a revocation. None failed.

Since 0.6.0, [deletion checks](../export-proof.md) replace the comparison of counts.
