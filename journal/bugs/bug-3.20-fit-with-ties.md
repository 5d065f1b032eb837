# `init --sample` did not end on tied rows

Found by a model testing the exactness of reads. A classifier's probabilities were still being fitted after
150 s.

**Cause.** Rows on a plane went to both children, so the tree doubled down to depth 32.

**Fix.** A plane goes into the nearest gap between heights, each row goes to one side, and a node without a
gap is a leaf. The same case now takes 4 s.

**Test.** `tests/unit/curve/test_fitting_ties.py`
