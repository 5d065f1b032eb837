# 10.37: a publisher's cancellation, after an administrator's, reported an applied write as prevented

- **Found by** an independent tester's script.
- **Cause.** Both cancellations have one digest, so the second passed for a retry of the first, whose outcome beat the conflict with the publisher's own write. [10.55](bug-10.55-administrator-cancellation.md) corrected only the administrator's reply.
- **Fix.** Every cancellation reports a conflict for each key that a write in its scopes has recorded. Only the reply changes.
- **Test.** `test_cancellations_in_any_order_report_the_writes_of_their_scope`.
