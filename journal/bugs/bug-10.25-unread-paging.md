# 10.25: a catalog's first page passed as the whole

- **Found by** an independent tester's script, with a `Link` header, and with Hydra under schema.org's context. Datasets that moved to page 2 were withdrawn.
- **Cause.** Headers were discarded, and the built-in context lacked the prefix. Any other paging was dropped in silence too.
- **Fix.** Both are followed, and the context derives from the reader's namespaces. Any other key or property that names an adjacent page is a defect, as are a first page with a previous one, and CKAN's `/dcat.json`. A response without a length is read again before a withdrawal.
- **Tests.** `test_generated_catalogs.py`, `test_listing.py`.
