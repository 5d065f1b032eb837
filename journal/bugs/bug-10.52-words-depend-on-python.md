# 10.52: `words` differed between versions of Python

- **Found by** a code review, and confirmed with a gateway on 3.14 before members on 3.11.
- **Symptom.** A title with an ideograph of Unicode 15 was not found through that gateway, in a complete answer.
- **Cause.** The entry peer split the operand, and the members the rows, each by its interpreter's Unicode tables.
- **Fix.** A [fixed table](../word-rule.md) of Unicode 14. The same mistake elsewhere: a manifest's topic space had to be printable to each peer's interpreter, and may now have characters that it lacks.
- **Tests.** `test_every_interpreter_folds_every_code_point_alike`, `tests/unit/model/test_manifest.py`.
