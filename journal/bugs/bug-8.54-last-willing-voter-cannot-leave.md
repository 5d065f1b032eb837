# The last willing voter of a group could not leave

**Found by** a model testing the balancing fixes: `leave` timed out on a voter whose 4 fellow voters had `--no-vote`.

**Cause.** A leaving leader transfers its leadership, and then asks its successor for removal. A `--no-vote` successor
transferred the leadership back before that request arrived, without end.

**Fix.** A `--no-vote` leader waits 2 s, which is 4 periods of the leave request, before it transfers to a willing voter.

**Cost.** Such a peer leads for that much longer after it wins an election.

**Test.** `test_last_willing_voter_can_leave` in `tests/simulation/test_repair.py`.
