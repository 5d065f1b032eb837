# 10.563: an interrupted recovery leaves its range stopped until a new grant (open)

- **Found by** a model [testing the recovery rules](../recovery-rules-under-test.md).
- **Symptom.** A peer crashes, or a given-up peer returns, while `recover` waits. The range stays stopped, and its survivors keep their copies. A second grant recovers it without a loss.
- **Cause.** The fence ends the old group and spends the grant. Nothing resumes the procedure after a crash, and a returned copy changes the plan that the administrator confirmed.
- **Also.** By reading, a grant that extends a live group is void once that group changes its leader or range. How often that happens in a busy ring was not measured.
- **Not tried.** No fix.
- **Test.** `test_interrupted_recovery_needs_no_second_grant` is expected to fail in both cases.
