# 10.22: a dataset without a description was withdrawn once another linked to it

- **Found by** an independent tester's script. Another showed the reverse: a described dataset under `isBasedOn` was published as the publisher's own, and a part without an identifier prevented every withdrawal.
- **Cause.** A description decided which RDF nodes were records, and whatever was no record counted as absent.
- **Fix.** Membership, inclusion and composition decide what is published. Absence is decided separately, by [mentions](../harvest-withdrawals.md).
- **Tests.** `test_generated_catalogs.py`, `test_cited_dataset_is_no_record_but_a_part_is`, `test_mentioned_source_is_named_and_stays`.
