# 10.32: schema.org's landing page was the source, although the dataset had an identifier

- **Found by** an independent tester's script: datasets that shared a page were refused.
- **Cause.** The order of the properties differed from the manual's.
- **Fix.** The identifier comes first. Swapping alone would have changed published sources, so a dataset that is published under its own landing page keeps it. A catalog with such datasets costs one listing of the publisher in each run.
- **Tests.** `test_identifier_is_the_source_unless_the_landing_page_is_published`, `test_dataset_keeps_the_landing_page_that_is_its_source`.
