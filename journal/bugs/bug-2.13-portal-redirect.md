# 2.13: the portal example deleted a dataset behind a 301

- **Found by** a model testing the clients.
- **Symptom.** `publishDataset` succeeded, and the source had no descriptor.
- **Cause.** `fetch` followed the POST as a GET, and the deletion then had no `except`.
- **Fix.** The example follows no redirect, and requires the expected field in each response.
- **Cost.** It needs the final URL.
- **Tests.** `tests/integration/test_portal_example.py`.
