# 10.40: copied records were merged, and valid ones counted as merged

- **Found by** two scripts of an independent tester.
- **Cause.** The evidence was a list of properties with two values. It missed copies that differ in their identifier or period, and refused a dataset with two licences and two names, which 0.6.0 published.
- **Fix.** The parser yields a description's values of one property together, so the graph keeps where each such run starts. A node that is declared and titled twice is invalid if no run of a property includes the others. Two titles with two descriptions still count, because a serializer leaves no other trace.
- **Rejected.** Counting how often each value occurs: a typed reference adds a declaration without any value.
- **Test.** `test_repeated_iri_is_invalid_only_if_its_descriptions_differ`, which is seeded.
