# Harvesting a catalog

**Problem.** A portal's catalog is DCAT, CKAN or schema.org, and all three were refused. Each needed a script of its own, and a script that
stops at a failed page hands `sync` a file that withdraws the rest.

## One pipeline

`harvest` writes JSON Lines and calls `sync`'s plan. All that it adds to the plan is a `Coverage`, the type with which a partial export already says which absences it proves.

| Option for a record that is invalid | Verdict |
|---|---|
| Refuse the catalog, as `sync` refuses a file | One record in 100,000 would stop every night's run, and its author is often another office. |
| Skip it | It would be withdrawn. |
| **Skip it, and exclude its source from the coverage** | Chosen. Without an identifier it may be any source, so nothing is withdrawn. |

After an incomplete listing, a listed source still loses the descriptor that its new one replaces. Keeping both would show the dataset twice.

## When pages prove an absence

A deletion on a page that was already read moves another record onto that page, where it is missed.

| Option | Verdict |
|---|---|
| Equal totals, and as many distinct records | Necessary, but one deletion and one addition pass it. A test has that case. |
| Pages that overlap by one record, or a range filter on the id | Only for CKAN. Hydra's links are opaque. |
| Ask for each absent dataset | Only for CKAN. |
| **List again, only if a source would be withdrawn; require the same sources** | Chosen: one rule for both. Such a run downloads twice. |

A site that adds or removes a dataset during every run therefore never has a source withdrawn, and each run says so. Edits do no harm, because CKAN's pages are sorted by id.
A catalog without a total that ends early, both times, is caught only by `sync`'s guards.

## Resuming

The first idea was to keep only the pages. But the pages of 100,000 records take under 24 s, and their vectors 600 s, and `sync` embeds everything before its
first write. So the vectors' table, which was temporary, is in the same file. A vector's key has its text's digest, and cannot be outdated. Pages can,
so they are reused only while the total and CKAN's latest change, or DCAT's first page, are the same.

## The RDF library

100,000 datasets, 1.6 million triples; single runs, at a load average of about 30 on 32 cores:

| | File, MB | Seconds | Peak memory, MiB |
|---|--:|--:|--:|
| rdflib 7.6, Turtle, parsing alone | 88 | 87 | 2,082 |
| **pyoxigraph 0.5**, Turtle, to finished rows | 88 | 26 | 593 |
| The same, RDF/XML | 139 | 31 | 752 |
| The same, JSON-LD | 67 | 32 | 1,783 |
| data.json, with `json` | 56 | 12 | 339 |

pyoxigraph's parser also has no loader for remote documents, so no context can cause a request. Its `lenient` mode keeps an IRI with a space, which real catalogs have.
XML first passes through expat, which checks its end and its entities, and names its encoding. data.json is read as plain JSON, so that a value of the wrong type invalidates one record.

## Mistakes

- A date such as `15.01.2020` was omitted in silence, and the period `2020/01/15` began in "2020". Variants of the sample files showed both. Such dates are now counted, and one is named.
- A search for `<html` near the start refused RDF whose first description held HTML. Only the root element counts now.

## 100,000 records from CKAN

`benchmarks/harvest_costs.py 100000 --texts FILE`, with all-MiniLM-L6-v2. A record has a title and a description from four real summaries of software packages, and four keywords.
The command, the mock site and 5 peers shared 4 cores, at a load average of about 30 on the machine.

| | Seconds | CPU seconds of the command |
|---|--:|--:|
| First harvest, one run | 627 | 2,177 |
| A search in words with a facet over 1,000 results: the first; the second | 0.9; 0.4 | |
| Unchanged, three runs. Nothing is embedded or written. | 24 (24 to 28) | 27 |
| 1% edited and 0.2% withdrawn, with the second listing | 58 | 76 |

By subtraction, over 95% of the first run is the model and the writes, at about 21 ms of CPU for a record. Embedding uses every core that it has.

## `import --text-column`

It listed the publisher twice: for the vectors while it read the file, and for the metadata afterwards. It now embeds after the validation, as `sync` does, from the one listing.
That removed the reader's second mode, and lets workers validate such a file. A published row carries its text's digest, so its metadata is not decoded again. The gain was not timed.
