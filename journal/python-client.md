# The Python clients

`topicring query` must finish within 300 ms, and the blocking and asyncio clients must make the same
retry decisions, because those decide whether a failure may be reported as "nothing was written".

## One definition of the methods

The two clients repeated 190 lines of signatures and docstrings. `Client` now defines each method once, as an
operation without I/O under a decorator, and `AsyncClient` wraps the same operation with `ParamSpec`.

| Option, tried on a small class | mypy, Pyright, `help` | Jedi 0.20 on source files |
|---|---|---|
| **Decorated methods in `Client`, wrapped by `AsyncClient`** | Everything | `Client`: parameters, docstring and the result's attributes. `AsyncClient`: no parameters or docstring. |
| Functions in a module, wrapped by both clients | Everything | No parameters or docstring for either |
| A descriptor in a base class, overloaded on the client's type | Everything in Pyright; the others were not tried | Parameters and docstring, but not the result's attributes |
| A generated `AsyncClient` (not tried) | Everything | Everything, but the 190 lines stay, with a generator and a check that it has run |

## The blocking HTTP library

Wall time of a whole process: median (and range) of 9 alternating runs, with Python 3.11 on a
32-core AMD EPYC machine at a load average of about 100.

| Process | ms |
|---|---|
| Empty | 20 (16-33) |
| **`import http.client`** | 86 (55-92) |
| `import urllib3` | 169 (118-272) |
| `import httpx` | 247 (187-734) |
| `import aiohttp` | 334 (272-633) |
| `import numpy` | 168 (123-469) |
| `import rich.console, rich.table` | 116 (73-140) |
| `topicring query`, with its request and a table of 20 rows | 177 (113-253) |

httpx would have given both clients one transport, but its import alone takes most of the budget.
We chose `http.client`, at the price of a small connection pool of our own. `AsyncClient` uses
aiohttp, which the server needs anyway. NumPy input is recognised by its `tolist` method, and tables
are laid out without rich. A blocking top-20 query costs the client 0.28 ms of CPU.

A first measurement of `topicring query --like` against real peers gave 306 ms (260-390). It ran at
a load average of up to 190 and with `PYTHONDONTWRITEBYTECODE` set, so modules without cached
bytecode were compiled at every start. The figures above are with cached bytecode.

## One retry logic

Each operation is a generator that yields requests and delays; a shell of a dozen lines runs it. The
tests run the same generators on scripted replies and a virtual clock. Two other options were only
reasoned about: running the async client on a background thread imports asyncio and aiohttp, and
generating one client from the other adds a build step. The method signatures stand twice, and a
test keeps them equal.

Three cases needed care:

- **aiohttp resends a `DELETE` by itself** after a disconnect. If the second attempt is refused, the
  caller sees only the refusal, although the first may have been applied. We found this in its
  source. A client middleware turns the disconnect into an error that aiohttp does not retry.
- **A lost batch response** makes every row of that attempt unknown, even one that a later response
  refuses.
- **A partial answer has status 200**, so the first version kept preferring a peer that was itself
  cut off. Such a URL is now avoided like a failed one. The query is not repeated, because that
  would multiply the latency of every query while a range is really down.

## Input that was misread

The first version iterated over every argument and passed the values to the JSON encoder. Using it
as an analyst would, and then reading the code, showed three cases that could store or query wrong
data with no error: a `bytes` source became base64, a set of sources was paired in hash order, and
iterating over a DataFrame gives its column labels, which with default labels are a valid vector.
The first two are now refused, and DataFrames are read by row.

## Listing

`benchmarks/client_paths.py` compares each operation with plain HTTP. The largest gap was a listing
of 1,000,000 descriptors: 10.7 s through `Client`, against 5.5 s to fetch the pages.

| Decoding a page of 10,000 rows | CPU ms, three runs |
|---|---|
| Whole | 70, 62, 64 |
| Whole, with `gc=False` structs | 50, 52, 49 |
| **Split into `msgspec.Raw` rows, each decoded when it is consumed** | 26, 28, 27 |

Milliseconds to list 200,000 descriptors from 5 peers on an 8-core AMD EPYC VM, with each change by
itself. The versions alternated three times, and each figure is a median of three listings. Another
job ran on the VM during part of the third round.

| Version | HTTP | `Client`, rows discarded | `Client`, rows kept | `export` |
|---|---|---|---|---|
| Before | 1081, 1192, 1289 | 1827, 1637, 1706 | 2693, 2430, 2120 | 1784, 1590, 1660 |
| The client decodes by row | 1076, 1265, 949 | 1186, 1337, 1263 | 2498, 2608, 2733 | 1856, 1833, 1561 |
| The peer converts keys and offsets by column | 861, 824, 801 | 1477, 1577, 1576 | 2099, 2237, 2580 | 1403, 1423, 1440 |

We kept both. Decoding by row gains nothing for a caller that keeps the rows, as `export` does for a
batch; there its medians are 7 to 10% worse, with overlapping ranges. Prefetching the next page in
the clients was only reasoned about: it needs a thread in one and a task in the other.

`export` also loaded NumPy (93 ms) because it shared a module with `import`. It now has its own.

## llhttp instead of `http.client`

`http.client` reads headers with the `email` package, which took a third of a query's profile, and it writes the head and the body separately. The blocking client now
formats its own head, and httptools, which the server needs anyway, parses the response. Both transports ran in one process against 5 peers on a shared machine, in alternating
blocks of 100 top-20 queries. Cells are the medians of three runs, in µs.

| | `http.client` | llhttp |
|---|---|---|
| The client's CPU | 274, 284, 311 | 130, 116, 170 |
| The entry peer's CPU | 254, 320, 342 | 205, 213, 304 |
| Latency | 650, 719, 828 | 430, 459, 738 |

The peer probably gains because a request that arrives in one read can [skip its parser](query-path.md#changes). The transport's import fell from about 20 to 15 ms.
httptools wraps any exception of a callback in an error of its own, so Ctrl-C during parsing would have counted as a broken response. The client unwraps it.
`AsyncClient` is unchanged, and takes two to three times the CPU of the blocking one.
