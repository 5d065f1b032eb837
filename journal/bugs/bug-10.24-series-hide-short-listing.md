# 10.24: series made up the count of a short listing, and known sources ended the paging

- **Found by** an independent tester's script: 28 of 30 datasets and 2 series passed the total. Where each page listed all members, page 3 was never requested.
- **Cause.** One set of sources served as the records, the count and the progress.
- **Fix.** Only listed records count toward the total. A first description of a known source, or a new service, is progress.
- **Tests.** `test_listing_with_an_unread_part_withdraws_nothing`, `test_page_with_only_services_does_not_end_the_listing`, `test_generated_catalogs.py`.
