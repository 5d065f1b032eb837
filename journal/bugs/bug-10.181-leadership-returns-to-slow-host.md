# 10.181: after a handover for a slow uplink, another voter of the same host won

**Found** by seed 1147 with `--peers 5 --rows 30 --rate 2 --fault-gap 1`, on 2b06a342.

**Symptom.** One host with two voters had a slow uplink. A write of 1,000 rows through another host was not acknowledged within 10 s.

**Cause.** The leader resigned after 3.2 s, and named a successor on another host, whose log ended at index 182. A third host's voter
had 183 when the request for its vote arrived. The two voters of the slow host had 184, since their traffic does not use the uplink. So the successor got 2 votes
of 5. The first election timeout was that of the old leader's neighbour, which won, and took another 4.9 s to hand over.

The election code involved is as in 0.6.0. The race needs an entry that arrives just as the leader resigns, so any change of timing moves it
between seeds. In 150 scripted runs of this fault, it occurred neither on 0.6.0 nor on 4518b5f7 (median stalls of 3.9 and 3.8 s, at most 4.7 and 4.6 s).

**Fix.** A voter that follows a leader on its own host, and is moved to a new term by a candidate on another host, campaigns as late as an
impaired voter does, until it knows the next leader. The seed's write now takes 5.2 s. No message changes.

Delaying such a voter after any loss of its leader would also slow the failover from a crashed process. Letting a voter with a
longer log campaign at once would depose successors that win without its vote.

**Cost.** If that candidate fails, and only a voter on the old leader's host can win, the election takes 2.4 s longer.

**Test.** `test_voter_on_the_host_of_a_resigned_leader_does_not_replace_a_defeated_successor` in `tests/unit/raft/core/test_health.py`.
