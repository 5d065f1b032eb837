# 6.13: valid requests were refused as invalid

- **Found by** a model testing the HTTP server.
- **Symptom.** 400 or 413 for a batch on a peer short of memory, for one with much whitespace, and for 407 bytes of metadata.
- **Cause.** A failed `mmap` was taken for a broken connection. Whitespace counted towards the size of an item. The metadata limit counted `1e9` as `1000000000.0`.
- **Fix.** The first is now `overloaded`. Windows of pure whitespace are neither counted nor parsed; raising the item limit instead would have let one slice block the event loop.
  Metadata over the limit is stored with its numbers in their shortest form, so the bound on a payload stays. A filter's 64 KiB still counts the encoder's form.
- **Cost.** None.
- **Tests.** `tests/unit/http/test_valid_requests.py`.
