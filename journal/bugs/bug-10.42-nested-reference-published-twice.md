# 10.42: a nested reference by `@id` became a second source

- **Found by** an independent tester's script.
- **Cause.** In data.json, the reference fell back to its `@id`, and the listed record had its `identifier`. Release 0.6.0 read no nested entry.
- **Fix.** The listing matches entries by `@id` across all pages, and drops the nested one.
- **Test.** `test_nested_description_has_the_source_of_the_listed_record`.
