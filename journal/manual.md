# The manual: what moved where, and what running it found

## The problem

`docs/` had 41,600 words in 27 pages. A reader had to know the design to find a task: publishing a catalog took 5 pages, and
an operator's page mixed the administrator's steps with its own. Most sentences were exceptions, in table cells.

## Options

| Option | Result |
|---|---|
| Shorten each page where it stands | Not tried. It keeps the pages by mechanism, which was the complaint. |
| Move whole pages beside the code | It would meet the word count, but leave users to read package READMEs. Used only for the design pages. |
| Write by role from scratch, and then restore what was lost | Chosen |

The first draft of the 17 pages had 16,100 words, against 34,700 that they replace. I had expected to need 19,000. About 9,000 of the
old words were design that only a contributor needs. Much of the rest repeated `--help`, `/openapi.json`, the help texts of
`/metrics`, or a refusal whose own message names the remedy.

Two passes then looked for lost facts. Reading each old page against the new ones restored about 700 words. A script then listed
every code span and every quantity with a unit that no longer appeared in a page, a package README or the API's docstrings.
That restored 10 more facts. The script cannot see a lost sentence without a number or a name.

## Where each page went

Package names mean their `README.md`.

| Old page | For users | For contributors |
|---|---|---|
| `text-search` | analyst (queries), publisher (texts, topic spaces), administrator (models, short vectors) | `encoder` |
| `publishing` | publisher | `files`: rounds, removed fields, large files |
| `harvesting` | publisher, file-formats (metadata) | `harvest`: retries and resumption |
| `backups` | backups, file-formats (the record) | `files`: the proof, marks and coverage |
| `operations` | operator, administrator, recovery (power cut) | `trust`: founding and root replacement; `membership` had stops and leaving |
| `containers` | operator | |
| `local-cluster`, `client-commands` | commands | |
| `bench` | commands | `bench`: profiles, figures and the check |
| `fitted-grid` | administrator | `curve`: keys, the fit and its fan-out |
| `descriptors` | descriptors | `storage`: the batch encoding |
| `http-api` | http-api, limits, analyst (the web page) | `replica`: late writes |
| `python-client` | python-client | `client`: final refusals and cancellation |
| `monitoring` | monitoring, which now explains every fault | `health`: leaderless ranges |
| `security` | security | `trust`: files and revocation; `coordinator`: quotas |
| `recovery` | recovery | `fencing`: a returning majority; `recovery`: limits |
| `promises` | promises | `tests/faults`: the test of each limit |
| `queries` | architecture | `coordinator` |
| `replication` | architecture, promises | `raft`, `replica`, `health`, `membership` |
| `storage` | operator, monitoring | `storage`; `replica`: row checks |
| `balancing` | administrator (range count, voters), limits | `balancing` |
| `overload` | limits | `coordinator`, `replica` (batching), `routing` (circuit breaker) |

## Running the examples

The code blocks of the guides were extracted from the pages and run against real peers, from a fresh `pip install` of a clone. The
operator's and administrator's ran on 6 loopback hosts with HTTPS and 6 institutions. All three recoveries were repeated, and a restore after losing every peer.
The blocks for systemd and Docker were not run, and `harvest` read a file instead of a CKAN site.

| Finding | Result |
|---|---|
| My example had the administrator revoke an institution's peer and publisher, which needs `--force`. | The example moved to the operator's guide. |
| I wrote that a sample halves the fan-out. On a Dirichlet sample, `init` kept the default grid: 4.3 peers against 6.0. | The guide says both. |
| The analyst's example imported pandas, which is no dependency. | It uses a loop. |
| The first start took 82 s on a busy machine, against the stated minute. | The guides say a minute or two. |
| Without access to Hugging Face, `demo --text` advised `TOPICRING_ENCODER_DIR`, which creating an exchange ignored. | Fixed in the product |
| The operator's guide installs the extra `text`, but the unit and the image had no writable cache for a model. | Found by reading them, and fixed |

`tests/test_documents.py` now checks that every command and option in the manual exists.
