# 8.108: a client that reconnects for each request got other clients refused

- **Found by** a model testing an attempt to fix [late refusals](bug-6.19-late-refusals.md), which caused it.
- **Symptom.** One client ran 6,000 loops that each connect, query and close. Another sent sequential queries on one connection. Three runs of 5 s, on a busy machine:

  | Accepts in an iteration | Sequential client: median | Its queries refused | The loops' answers in a run |
  |---|---|---|---|
  | Up to 2,048 | 261 to 385 ms | 13 of 35 | 292 to 338 |
  | 256 | 141 to 238 ms | 4 of 60 | 769 to 1,101 |
  | 128 | 62 to 93 ms | 0 of 114 | 1,767 to 2,024 |
  | **64** | 41 to 54 ms | 0 of 179 | 2,923 to 3,664 |

  With 400 loops, the limit made no difference. With 1,000 loops and a limit of 1,024 file descriptors, the sequential client did better without it, but twice as many of the loops' connections were dropped.
- **Cause.** A connection costs CPU time before admission sees its request. Only the limit on accepts bounds that time in an iteration, and it had been removed for plain HTTP.
- **Fix.** The limit of 64 applies to all connections again.
- **Cost.** Under overload, a request on a new connection can again wait in the listen backlog past its timeout.
- **Test.** `test_accepts_per_iteration_are_limited_without_tls` in `tests/unit/http/test_listener.py`.
- **Retested.** Beside 1,500 reconnecting loops, or 500 that reset their connection after the request, all 662 queries of a client that also reconnects were answered.
