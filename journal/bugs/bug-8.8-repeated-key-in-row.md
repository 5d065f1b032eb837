# A repeated key in JSON Lines published its last value

Found by a model testing the clients and commands. A SQL join replaced 50 of 50 titles.

**Cause.** The row became a dict before its names were checked.

**Fix.** Rows and `metadata` cells use [the check of request bodies](bug-3.15-repeated-key.md).

**Test.** `tests/unit/http/test_json_text.py`
