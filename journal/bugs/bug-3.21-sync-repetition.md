# An interrupted `sync` refused every repetition

Found by a model testing the file commands. Each run said that the file omits 20,000 of 60,000 descriptors.

**Cause.** After the registrations a source has both vectors, exactly as if a truncated file omitted its
second topic. The exchange and the file cannot tell the two apart.

**Fix.** `sync` records its checked plan in the user's state directory, and the next run counts a source's old
or new vectors, whichever are more. Deleting in small rounds needs no state, but breaks the promise that
nothing is deleted before every registration is acknowledged. Still open, with an expected-failure test: a
repetition without that directory needs `--max-delete`.

**Why that stays.** Another test shows that the interrupted state equals a whole catalog with both topics of each source,
of which the repeated file is the first half. Accepting it would let that truncated file delete half the descriptors. Only
a record in the exchange could tell them apart. Deduplication records expire, and a marker descriptor would appear
in answers. The refusal now names this cause, and the `--max-delete` that completes the run.

**Rounds, built and rejected.** A prototype registered and deleted 1% of the sources at a time, so that an interruption stays below the guard.
On 10 peers, a killed `sync` of 20,000 new vectors was then completed without its state directory. But it had deleted 7,200 descriptors while 12,800
registrations were unsent, which breaks the promise above, and it took 4.1-4.2 s instead of 1.9 s. Every order that keeps the promise passes through the
ambiguous state. So a fix must weaken that promise or the guard, or add publisher state to the exchange.

**Test.** `tests/unit/files/test_repetition.py`

**Closed.** The promise now holds for each source, and `sync` runs in rounds, without a state directory: see [sync-digests.md](../sync-digests.md).
