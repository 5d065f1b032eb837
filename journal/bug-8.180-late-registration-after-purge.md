# 8.180: a late registration survives `delete --publisher` (open)

- **Found by** a model testing the core, as a lead, and reproduced on 5 real peers by a model testing the fix of [8.157](bug-8.157-late-registration-revives-source.md).
- **Symptom.** A registration was issued before `delete --publisher`, and arrived after it and after its own `timeout_ms`. It was applied. After `delete --source`, it got `request_expired`.
- **Cause.** The command lists the publisher's ids and deletes those. No peer learns that the whole publisher was meant, so nothing is recorded for an absent id.
- **No fix was built.** Deleting each listed source instead would miss a source that only the late copy has, as in the test. A marker for the publisher needs a new request in the HTTP API.
- **How to avoid it.** Revoke the publisher first, as the manual says: the late copy's token is then refused.
- **Test.** `tests/integration/test_late_registration.py`, an expected failure.
