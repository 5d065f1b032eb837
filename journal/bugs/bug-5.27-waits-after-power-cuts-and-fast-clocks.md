# Two waits that safety needs (partly open)

**Found by** a model reading the documents.

**A dead voter after a power cut.** A reboot erases the watermarks, so no peer can prove that its directory is current. Suppose a write was
acknowledged on A, B and C, and A and B return with old directories, as the fault model allows. If C is down, the four running peers look exactly like
four intact ones, and would lose the write. So they wait for C, or for an operator's `recover`.

**Clocks that were ahead.** Requests from that time have future issue times, and their records are evicted. When real time reaches that span, a new
request cannot be told from a delayed duplicate, which would undo later writes. Keeping those records would need memory without a bound, so the range
refuses.

**Tests.** `tests/simulation/test_required_waits.py` and `tests/unit/replica/test_past_clock_errors.py`, expected to fail.

**After 0.5.0.** The first wait ends with `serve --trust-disk`, or with a `recover` that publishes no fence: see [confirmed elections](../confirmed-elections.md).
Its tests are now in `tests/simulation/test_confirmed_elections.py`. The second wait remains.
