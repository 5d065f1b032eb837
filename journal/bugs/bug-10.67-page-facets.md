# 10.67: the page's facets disagreed with its list

- **Found by** an independent tester, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| "club 9" beside 3 results; `2020` and `"2020"` as two entries; no panel for some conditions | `/v1/facets` counts descriptors by typed value. The list shows sources, and the page tests some conditions by itself. | The page fetches the nearest 1,000 with `fields`, by the list's own code, and counts what the list shows. That transfers each hit's id and source. |
| Partial, outdated or failed counts were hardly marked. | | An alert, or dimmed counts. |
| "and 2 other values" could not be opened, long and empty values were unreadable, and Enter lost the focus. | | A button, wrapping, `""`, and a restored focus. |
| A text search with a date or number condition failed where it should be partial. | The text was embedded by a query of only the nearest range. | Any range may answer it. |
| The CSV had `_text_digest`, and typing removed "the list is outdated". | | Omitted, and kept. |
| A pasted row's empty cell was skipped, and R's `## [1]`, `[1,]` and semicolons got misleading errors. | | The first is refused, and the others are read. |

- **Tests.** `test_pasted_vectors`, and the last six of `tests/unit/http/test_page.py`.
