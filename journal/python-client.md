# The Python clients

`topicring query` must finish within 300 ms, and the blocking and asyncio clients must make the same
retry decisions, because those decide whether a failure may be reported as "nothing was written".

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
