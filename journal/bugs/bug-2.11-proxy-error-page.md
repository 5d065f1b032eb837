# 2.11: a proxy's error page hid an applied write

- **Found by** a model testing the clients.
- **Symptom.** nginx answered 302, 404 or 405 after it had forwarded a write, and the client said that nothing was written.
- **Cause.** Every foreign 3xx or 4xx counted as a refusal.
- **Fix.** It is an unknown outcome. After a foreign 413 or 429 the client cancels the write, and reports the refusal if the cancellation's new field `prevented` confirms it.
- **Cost.** A write to a wrong URL raises `OutcomeUnknownError`. A batch that a proxy finds too large is cancelled before it is halved.
- **Tests.** `tests/unit/client/test_write_outcomes.py`.
