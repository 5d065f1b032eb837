# 10.128: a revocation came late, or was delivered long after its check

**Found by** a model reading the known issues.

**Symptom.** After `revoke` returned, other ranges accepted the token until gossip arrived. A peer's revocation whose delivery had failed stayed in the directory, and the next `renew` delivered it without the check for 3 voters.

**Cause.** The command told one peer, and saved before it delivered.

**Fix.** The command hands the list to every voter, for up to 10 s, and counts those that did not confirm. A checked revocation of peers is delivered in the session of its check, and saved afterwards. That made the loop under the directory's lock unnecessary: the reservations at the voters already order overlapping commands.

Checking a saved list again at each delivery was rejected: a list cannot shrink, so one refused peer would block every later revocation of a token.

**Limits.** A broken disk stores no list. Its peer takes no write after a restart until a voter has sent it the lists.

**Test.** `test_every_voter_has_a_revocation_when_the_command_returns` and `test_revocation_counts_no_voter_that_an_undelivered_one_has_reserved`.
