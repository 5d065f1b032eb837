# 10.38: a dataset that moved to a sub-catalog under `hasPart` was withdrawn

- **Found by** an independent tester's script.
- **Cause.** Only `dcat:catalog` counted as a link to a sub-catalog.
- **Fix.** A part of a catalog is unread unless the document lists its contents, or shows that it is no catalog. So is a catalog that is a member, or that names a listing one as its whole. data.json's `hasPart` follows the same rule.
- **Rejected.** Any catalog without members as a defect: many name the portal that they are part of.
- **Test.** `test_link_to_more_datasets_withdraws_nothing`, `test_link_that_hides_no_dataset_prevents_no_withdrawal`.
