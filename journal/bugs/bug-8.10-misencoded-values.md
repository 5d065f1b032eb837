# 8.10: some Python values were sent as others

- **Found by** a model testing the clients.
- **Symptom.** `NaT` became text, a `Decimal` a string, bytes base64, and `float32(0.1)` 0.10000000149, so filters missed them.
- **Cause.** They were left to the encoder's defaults.
- **Fix.** They become null, a number, UTF-8 text and 0.1, as in a Parquet file. [8.74](bug-8.74-widened-float32.md) undid this for `float32`.
- **Cost.** As for 8.7.
- **Tests.** `tests/unit/client/test_caller_environment.py`.
