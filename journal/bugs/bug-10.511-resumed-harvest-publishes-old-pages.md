# 10.511: a resumed harvest published cached records that the catalog no longer had

- **Found by** an independent tester's script, which edited the second page between a failed run and the next. The exit code was 0.
- **Cause.** The version of a catalog with Hydra or `Link` pages was only its first page. The cached link to the next page could also have expired, and then failed every run for 6 hours.
- **Fix.** Only CKAN's overlapping pages are resumed, since such a site states its latest change. Other catalogs are listed anew. The vectors stay cached.
- **Test.** `test_catalog_that_cannot_show_an_edit_is_not_resumed`.
