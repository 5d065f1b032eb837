# 10.27: a dataset that shifted between pages was missed, with exit code 0

- **Found by** an independent tester's script, with one deletion and one addition during a first harvest.
- **Cause.** Only a withdrawal caused the second listing. That listing also had to equal the first, so a busy CKAN site never had a source withdrawn.
- **Fix.** CKAN's pages overlap by one id. Other paged catalogs are always listed twice, which doubles their downloads. Comparing the latest change before and after was rejected: it depends on the site's order, and misses a deletion.
- **Tests.** `test_shifted_dataset_is_published_or_reported`, `test_ckan_site_that_changes_between_pages_loses_no_lasting_dataset`.
