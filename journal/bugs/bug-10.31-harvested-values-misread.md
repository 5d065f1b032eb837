# 10.31: harvested values were mapped by their shape

- **Found by** six scripts of an independent tester: the URL `Document`, the format `FORMAT`, German for `en_GB`, untranslated keywords, an end for an open period, and `20201117` or `START/P1Y` omitted.
- **Cause.** Any object was a language map, only a blank node had a label, a locale was no tag, starts and ends were separate lists, and dates had one form.
- **Fix.** Each follows its format's definition, and a period keeps its two bounds together. A geometry that is not read is now named, as dates were.
- **Tests.** `tests/unit/harvest/test_documents.py`.
