# What proves that a harvested dataset is gone

**Problem.** Six scripts made `harvest` withdraw or merge live datasets, with exit code 0. Each time, the reader had skipped something, and whatever it skipped counted as absent.

| Option | Verdict |
|---|---|
| Teach the reader each structure | Done, so that the datasets are published. Alone, it leaves the next unknown structure as a loss. |
| Any unknown key or property is a defect | Nearly every real catalog has extensions, so nothing would ever be withdrawn. |
| Protect only the skipped nodes that have the type Dataset | A dataset can lose its type, or move under an unknown key of plain JSON. |
| **Keep a source that any IRI or text of the listing equals** | Chosen. It does not depend on the reader's idea of a record. Titles, descriptions, keywords and dates are exempt. |

A page that was never requested mentions nothing. So a link whose name says next or previous, in any vocabulary, must be followed, or is a defect.
Paging that announces itself by no such name and by no total remains invisible ([10.36](bugs/bug-10.36-opaque-pages.md)).

The price is that a deleted dataset stays while another still links to it. So does the old source of a dataset that gains an IRI and keeps its identifier.
Each is named in every run, with exit code 3, until `delete --source` removes it.

## Cost

Mentions are kept as 8-byte hashes, so a collision can only keep a source. CPU seconds to read 10,000 records and write their rows, three alternating runs on a shared machine with a load average of about 30:

| | 0.6.0 | Now |
|---|---|---|
| data.json | 1.0 (1.0 to 1.2) | 1.2 (1.1 to 1.3) |
| CKAN | 1.4 (1.3 to 1.5) | 1.7 (1.7 to 1.8) |
| schema.org | 4.1 (3.4 to 4.3) | 5.2 (5.0 to 5.9) |
| schema.org with one value that the parser rejects, one run | Refused | 7.7 |

Peak memory is the same, and 29% higher with the rejected value.

## Wrong guesses

- A dataset without a title that another links to seemed a mere citation. The generated catalogs showed that it then fell out of the count, and made the listing short. It is an invalid record if it has any other description.
- A single page counted as overlapping its predecessor, so two different readings of a response without a length were no defect.
