# 8.143: an offset's seconds were dropped

- **Found by** a model testing the clients. For pandas values, a regression of 8.7; 0.4.0 has it for `datetime` and Parquet values.
- **Symptom.** `1901-01-01T00:00:00+00:09:21`, in Paris, was stored with `+00:09`, which is 21 s later.
- **Cause.** The JSON encoder rounds an offset to minutes, and keeps the local time.
- **Fix.** The clients and `import` use `isoformat`. Such rows must be registered again to match.
- **Test.** `test_timestamp_keeps_its_offset_and_the_utc_form_of_release_0_4` in `tests/unit/client/test_stored_forms.py`.
