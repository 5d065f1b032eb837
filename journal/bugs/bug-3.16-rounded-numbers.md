# Filters rounded large numbers with a fraction

Found by a model testing the exactness of reads. `9007199254740993.0` matched 9007199254740992.

**Cause.** The body was decoded to float64 first, for the oracle too.

**Fix.** A `float_hook` keeps such an integer exact in filters, metadata and files. A filter with any other
number that float64 would round is refused: comparing it exactly would silently miss metadata that was
registered with the same digits. Storing all digits was rejected, because clients and backups would round
them. The oracle is exact if its input is decoded to decimals, which a test now shows.

**Test.** `tests/unit/http/test_json_text.py`
