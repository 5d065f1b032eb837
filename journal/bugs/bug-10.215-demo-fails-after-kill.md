# 10.215: `demo` sometimes ended with a partial answer

- **Found by** its test, in a run of the whole suite. It then failed 4 of 18 runs on release 0.6.0, and 1 of 18 on this code.
- **Cause.** The demo kills a leader within milliseconds of its load. If that leader has not announced its last commit, a query that those rows could change waits for the next leader, as [the promises](../../docs/promises.md) say. The demo gave up after the default 2 s.
- **Wrong guess.** The new flow control, which had just landed.
- **Fix.** The demo's queries may take 15 s. All of 40 runs then passed, and 3 of them answered after 3.5 s.
- **Test.** `test_demo_verifies_both_answers`, which meets that case in about one run of ten.
