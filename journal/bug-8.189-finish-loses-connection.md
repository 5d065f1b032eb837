# 8.189: `replace-root --finish` failed after it had retired the root

- **Found by** one run of the test suite on a busy machine: "no reply from peer-000: the connection closed". 12 repetitions passed.
- **Cause.** A peer that learns of a retirement closes each of its connections at a random time within 300 s, the command's included. A call in flight then fails.
  This is inferred from the code: the peer's log was not kept, and the window is only as long as the command's last two calls.
- **Fix.** The command repeats an offer of roots or revocations once, within the same timeout. Both are idempotent.
- **Test.** `test_finish_survives_the_connection_that_its_retirement_closes` closes the link during each call. It gave the same message before the fix.
