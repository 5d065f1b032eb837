# 8.185: two metadata keys with the same text lost a value

- **Found by** a model testing the fix of 8.150.
- **Symptom.** The metadata `{b"x": 1, "x": 2}` was stored as `{"x": 2}`. A `date` beside its ISO text lost a value too, and a filter lost a condition.
- **Cause.** The client converted the keys into a new `dict`, so the peer's check for repeated keys saw only one.
- **Fix.** The client refuses a mapping in which two converted keys are equal.
- **Remainder.** Keys inside a dataclass or another container: [8.191](bug-8.191-nested-colliding-keys.md).
- **Test.** `test_keys_with_the_same_text_are_refused`.
