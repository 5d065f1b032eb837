# 10.568: one syntax error or remote `@context` refuses a whole catalog (open)

- **Found by** the design of [the harvester](../harvest.md).
- **Symptom.** `harvest` publishes nothing from such a document, and names the error.
- **Cause.** It is deliberate. The records of a document that does not parse are unknown, and a catalog must not cause requests to other hosts.
- **Tests.** None is expected to fail. `test_truncated_document_is_refused` and `test_unusable_document_is_refused_without_a_request` require the refusal.
