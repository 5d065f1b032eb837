# 8.78: a write that raised `ClockSkewError` took effect later

- **Found by** a model that tested the clients behind a duplicating proxy.
- **Symptom.** A deletion from a clock 65 s ahead was refused, and `settle_writes` returned. The proxy's second copy arrived 8 s later, and deleted a newer registration.
- **Cause.** The client trusted `clock_skew`, although that refusal ends as time passes.
- **Fix.** Through a proxy, the outcome stays unknown until a cancellation succeeds. The portal example does the same.
- **Failed fix.** The portal first detected a proxy by `Server` or `Via`, and default HAProxy adds neither: on real peers, the duplicate still deleted a later publication.
  It now requires `Topicring-Direct`, like the Python clients. Node's `fetch` refuses the `Connection` value that asks for it, so the example sends with `node:http`.
- **Rejected.** Recording a cancellation for a future key would give a definite refusal. But such records cannot be evicted until then, so a fast clock would use up its publisher's share for hours.
- **Cost.** That client refuses later writes of the same descriptors until the key is under 60 s ahead, even if its clock is fixed earlier. A new client is not affected.
- **Tests.** `tests/unit/client/test_resent_requests.py`, `tests/integration/test_portal_example.py`.
