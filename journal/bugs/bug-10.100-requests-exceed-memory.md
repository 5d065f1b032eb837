# 10.100: valid requests took a peer far past its memory limit

- **Found by** an independent tester's script: 16 batches of 2 KB took the entry peer to 2 GiB. Facets, large queries and write bodies did the same.
- **Cause.** Admission counted estimated CPU. The limit on hits applied to each batch, and the response was copied twice.
- **Fix.** Requests reserve their bytes in [one budget](../memory-budget.md), and get 429 or 413 beyond it. A batch's response replaces its hits part by part.
- **Test.** `test_reads_beyond_the_budget_are_refused_and_a_lone_one_is_not`, and `tests/unit/http/test_memory_budget.py`.
