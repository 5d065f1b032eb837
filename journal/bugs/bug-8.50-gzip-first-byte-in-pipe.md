# 8.50: gzip data is refused if a non-blocking pipe pauses after its first byte

- **Found by** a model testing the fix of 3.13 on real processes.
- **Symptom.** `import -` writes nothing, and says that the gzip data "has less than 2 bytes". A later pause, or a blocking pipe, is harmless.
- **Cause.** `TextRecordReader` takes the result of one `peek` for the start of the file, and that returns only the bytes that have arrived.
- **Fix.** `BlockingReader` fills its buffer unless the stream ends, as a blocking read does. This also covers the signatures of other formats and encodings.
- **Cost.** None.
- **Test.** `test_pause_within_gzip_signature_is_not_truncation` in `tests/unit/files/test_inherited_streams.py`.
- **A second model tried** one byte at a time through a non-blocking socket: gzip with one and two members, UTF-8 with a byte order mark, and UTF-16. All were read.
