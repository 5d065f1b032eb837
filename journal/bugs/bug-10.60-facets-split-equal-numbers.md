# 10.60: facets counted `[2]` and `[2.0]` apart

- **Found by** an independent tester, as a lead.
- **Cause.** A nested list or object was identified by its JSON text with sorted keys. The oracle made the same mistake.
- **Fix.** Whole floats in it become integers first. The key is then hashed, since `1e300` has 301 digits. The count also yields by bytes now, and between fields.
- **Test.** `test_equal_numbers_in_lists_and_objects_share_a_count`.
