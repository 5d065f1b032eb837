# 10.56: `register(text=...)` reported a stored descriptor as refused

- **Found by** an independent tester's script.
- **Cause.** It registers, and then deletes by source. The deletion's errors passed unchanged, and most of them promise that nothing was written.
- **Fix.** `PartialReplacementError` has the stored id and the cause. It is an `OutcomeUnknownError`, since a program for 0.6.0 takes any other class for a refusal. The portal example names the stored id too.
- **Test.** `tests/unit/client/test_text_registration.py`.
