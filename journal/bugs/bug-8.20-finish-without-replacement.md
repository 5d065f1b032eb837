# `--finish` succeeded without a replacement

**Found by** a model testing the operator's tools.

**Symptom.** After a failed first step, it said that the old keys were retired.

**Cause.** Any earlier replacement made it count as a repeat.

**Fix.** It still delivers the last retirement, and then fails unless the directory had a replacement in progress.

**Cost and limits.** A repeat of a successful `--finish` exits with 1.

**Test.** `tests/integration/test_trust_changes.py`.
