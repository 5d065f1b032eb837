# The page could not search for text that resembles a long number

Found by a model testing the fixes to files and filters. "is" or "starts with" with an identifier such as
`12345678901234567e89` failed with "The peer refused this search".

**Cause.** The page also sends such text as a number, and since the fix of 3.16 a peer refuses a number that
metadata cannot hold.

**Fix.** The page sends such a value only as text.

**Test.** `tests/unit/http/test_page.py`

A second model tried 14 other long, tiny and huge numbers in Chromium. All were found but `1152921504606846976.0`, which the peer refuses as ambiguous, with that reason.
