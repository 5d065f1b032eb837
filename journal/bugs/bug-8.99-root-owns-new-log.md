# Root's commands created logs that the directory's owner could not append to

**Found by** a model testing the fixes of trust.

**Symptom.** After root's `issue-peer`, a new `subjects.jsonl` or `issued.jsonl` belonged to root. No directory of 0.4.0 has the first.

**Cause.** Only rewritten files got the owner of `authority.json`.

**Fix.** The logs are created in the same way. A later test found that root's `accept-admission` created `authority.json` for root too; it now gets the owner of the request's key.

**Cost and limits.** New logs have mode 0600, like `authority.json`.

**Test.** `tests/unit/trust/test_revocation.py`.

**Retested by another model.** After root's admission, renewal, `replace-root` and `cluster up`, every file in both directories had their owner.
