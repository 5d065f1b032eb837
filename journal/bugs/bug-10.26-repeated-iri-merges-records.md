# 10.26: two datasets with one IRI became one descriptor

- **Found by** an independent tester's script: it had the title of one, the description of the other, and both licences.
- **Cause.** RDF merges by subject, and the first value of each property was published.
- **Fix.** A merged node is invalid. Two titles alone were rejected as the evidence, because schema.org datasets have lists of names. A published source with the title of an invalid record stays, since that record may have lost its identifier.
- **Tests.** `test_records_with_one_identifier_keep_both_published_versions`, `test_dataset_may_have_two_names_or_be_described_twice`.
