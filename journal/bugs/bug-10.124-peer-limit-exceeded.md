# 10.124: restarts and simultaneous joins exceeded `--max-peers`

**Found by** an independent tester's script. Simultaneous joins were a known issue.

**Symptom.** With a limit of 1, an institution had 3 members after two restarts of 15 s. `leave` on a peer that waited for the limit never returned.

**Cause.** A member that was silent for 5 s did not count, and its return is not an admission. Each leader checked its own range map, which shows another group's joiner only after seconds. A peer had to join before it could leave.

**Fix.** A member counts until it is removed or revoked. Every leader reserves the joiner's slot for 60 s at one leader, chosen by rendezvous hashing, and refuses the join if that one does not answer. A refusal for the limit releases a leaving peer, as a lack of space does.

Removing the excess member at the old one's return was rejected: it would make every restart move a range.

**Wrong guess.** The first version counted every silent member. A tester found that a group of 3 never removes a lost voter before it is replaced, so the range stayed unwritable. The silent members of a group with under 3 reachable ones therefore do not count, and a restart in such a group can add one peer beyond the limit.

**Cost and limits.** The replacement of a lost peer under a new name waits until the old one is removed, usually after 10 minutes, or revoked. Reservations are in memory, so two joins around a change of that leader can still both pass, as can joins through leaders of release 0.6.

**Test.** `tests/simulation/test_peer_limit.py`.
