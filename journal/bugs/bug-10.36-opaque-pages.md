# 10.36: linked pages cannot always prove, or disprove, an absence

- **Found by** the design of `harvest`. It is open for Hydra and `Link` headers, and fixed for CKAN ([10.27](bug-10.27-shifted-dataset-missed.md)).
- **A catalog that changes during every run never has a source withdrawn.** Its links are opaque, so pages cannot overlap. A deletion on a page that was read hides a live dataset, and can do so in both listings.
  Accepting a second listing that only adds sources was rejected: an addition then also hides a record that the site omits by mistake.
- **A catalog without a total that always ends early** sends the same responses as one that has withdrawn its last page. Only `sync`'s guards apply.
- **Tests.** Two expected failures in `tests/unit/harvest/test_listing.py`.
