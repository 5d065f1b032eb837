# 10.44: a CKAN site that both changed and omitted packages had a live dataset withdrawn

- **Found by** an independent tester's simulation, in 2 of 20,000 seeds.
- **Cause.** Overlapping pages excused a changing total, and the lowest total then hid a package that both listings had omitted.
- **Fix.** Pages are continuous only while all but the last have one length. Otherwise the totals and both listings must agree.
- **Limit.** A changing site that omits a package from every page, or always the same one where nothing else shows the page's length, gives no evidence.
- **Test.** `test_ckan_site_that_changes_and_omits_packages_loses_no_lasting_dataset`.
- **Expected to fail.** `test_ckan_site_that_changes_and_always_omits_one_package_does_not_lose_it`.
