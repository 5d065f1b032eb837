# With labels V1 to Vn, `v1` named two axes

Found by a model testing the clients and commands. An imported row was at distance 1.414 from the same query.

**Cause.** `query` preferred the label, and `import` the axis number.

**Fix.** A new exchange refuses such labels. An existing one cannot change them: its files now work with all
labels or with all axis numbers, and `query` still prefers the label.

**Test.** `tests/unit/files/test_axis_labels.py`
