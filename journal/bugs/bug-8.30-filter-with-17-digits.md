# Filters refused a float printed with 17 digits

Found by a model testing the fixes to files and filters. `0.10000000000000001`, which C's `%.17g` prints
for 0.1, could be registered, but a JSON filter with it was refused, and `--filter KEY=VALUE` silently
matched nothing.

**Cause.** The fix of 3.16 accepted only the shortest digits of a float64.

**Fix.** A number also means its nearest float64 if it is that float64 rounded to the written digits, or
if it has at most 17 digits and the float64 is no integer. A fraction that would become an integer, and
digits that no float64 has, are still refused. The test of the refusal expected this very number, and now
has two others in its place.

**Test.** `tests/unit/http/test_json_text.py`

A second model tried 64 floats in 5 formats of `printf`. Each matched, but for 1e23 written out as an integer, which is another number.
