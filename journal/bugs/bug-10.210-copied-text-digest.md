# 10.210: `sync` kept a foreign vector, and deleted that of the text

- **Found by** an independent tester. A program registered a second vector with a descriptor's metadata, and so with its `_text_digest`. `register(text=...)` had the same mistake.
- **Cause.** The first vector with a matching digest was reused.
- **Fix.** If a source has two vectors with one digest, its text is embedded again.
- **Rejected.** A digest that covers the vector. Every published digest would then mismatch, and each catalog would get new vectors, and so new ids. So a program that also deletes the text's own descriptor still goes unnoticed.
- **Test.** `test_vector_with_copied_metadata_is_not_taken_for_that_of_the_text`.
