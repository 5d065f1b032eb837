# 2.14: a deletion ignored its body

- **Found by** a model testing the clients.
- **Symptom.** `except` in the body of a deletion by source was dropped, and that descriptor deleted.
- **Cause.** An operation without a request type discarded its body.
- **Fix.** Any body but `{}` or `null` gets 400 there.
- **Cost.** None.
- **Tests.** `tests/unit/http/test_ignored_input.py`.
