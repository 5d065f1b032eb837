# 8.189: `replace-root --finish` failed after it had retired the root

- **Found by** one run of the test suite on a busy machine: "no reply from peer-000: the connection closed". 12 repetitions passed.
- **Cause.** A peer that learns of a retirement closes each of its connections at a random time within 300 s, the command's included. A call in flight then fails.
  This was inferred from the code, because the peer's log was not kept. Another model confirmed it on 3 real peers with the period cut to 20 ms:
  without the retry, 10 of 12 commands failed with that message, and with it none of 12.
- **Fix.** The command repeats an offer of roots or revocations once, within the same timeout. Both are idempotent.
- **The other calls.** In another such run, the next `replace-root` lost one peer's connection and exited with 1. Installing a certificate, fetching the map and listing the institutions are idempotent too, and are now repeated. `test_renewal_survives_a_connection_that_closes_during_each_kind_of_call` closes the link during each.
- **Test.** `test_finish_survives_the_connection_that_its_retirement_closes` closes the link during each call. It gave the same message before the fix.
