# 10.85: a lone `import` at its token's write rate failed after 40 s

- **Found by** an independent tester's script, before the release: 400,000 small rows on loopback, with all defaults. Release 0.6.0 completes that load.
- **Cause.** The fix of [10.84](bug-10.84-clients-fill-downlinks.md) took the write rate's 429 for congestion, so the window fell below one batch. It had no queue: a waiting batch polled less often the longer it had waited, so later ones passed it until its deadline.
- **Fix.** Writes wait in order of arrival, behind retries and cancellations. A refusal by the write rate shrinks neither the window nor the batches. The client recognizes its message, which peers of 0.6.0 send too.
- **Tests.** `tests/unit/client/test_paced_loads.py`.
