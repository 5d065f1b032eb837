# 10.23: datasets in DCAT-US 3.0's sub-catalogs and series were withdrawn

- **Found by** an independent tester's script. Of GSA's nested example, 1 of 3 datasets was published, with exit code 0.
- **Cause.** Any object with `dataset` was read as version 1.1, and its other keys were ignored.
- **Fix.** Nested datasets are read. One under an unknown key is still mentioned, and a sub-catalog that is only linked is a defect of the listing.
- **Tests.** `test_generated_catalogs.py`, `test_listing_with_an_unread_part_withdraws_nothing`.
