# 10.64: the portal example never cancelled a registration of over 32 dimensions

- **Found by** an independent tester's script.
- **Symptom.** A proxy's delayed copy replaced an acknowledged update, and brought back a withdrawn source.
- **Cause.** The example skips the cancellation of a vector that no exchange accepts. Its copy of that limit stayed at 32 when the product's rose to 1,024.
- **Fix.** The limit is 1,024, and the test uses the product's constant.
- **Test.** `test_failed_registration_of_the_longest_vector_is_cancelled`.
