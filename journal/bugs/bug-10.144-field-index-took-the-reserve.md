# 10.144: a field index took the reserve, and a range no longer fitted its peers

- **Found by** an independent tester's script, with lists of UUIDs as metadata.
- **Symptom.** An idle range began to refuse registrations, and an emptied member never rejoined. A missing index file quarantined a whole copy.
- **Cause.** An index was assumed to take 20% of the payloads, and took 53%. Nothing bounded a build or dropped an index, and it counted as part of the range.
- **Fix.** Indexes are optional files. They count in no size, and no copy includes them. A build ends at the spare space, and is not repeated until more is free. A member drops those that use its reserve, and any that is damaged or missing.
- **Cost.** A joiner builds its own indexes, and a nearly full range filters without them, which is slower but exact.
- **Tests.** `test_index_is_built_and_kept_only_within_the_spare_space`, `test_field_index_is_needed_for_neither_a_start_nor_a_copy`.
