# 10.21: huggingface-hub 1.0 to 1.13 was allowed, and downloaded no model

- **Found by** a review of the code, with version 1.0.0: every text query got 503, with advice about the network.
- **Cause.** `disable_progress_bars()` is a context manager only since 1.14, and a broad handler reported the `TypeError` as a failed download.
- **Fix.** The extra requires 1.14, and the handler passes on a `TypeError`.
- **Tests.** No unit test: it needs an installation with the lowest versions.
