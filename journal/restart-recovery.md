# Recovering from a disk that may be an old copy

This was the design of 0.3.0. [member-ids.md](member-ids.md) has replaced its recovering members.

Raft assumes that a disk keeps what was synced. A restored backup breaks that, and the member cannot
tell. The starting design had a tmpfs watermark, recovering members and an election by all voters.
These are the holes found in it. All were found by reasoning, except where stated.

| Hole | Fix |
|---|---|
| A recovering candidate wins with three other votes and then counts itself, although it has lost a vote for a later term. | A recovering candidate needs all voters. |
| D votes for B in term 5, then starts term 6 and gets C's vote. C is rolled back and grants B's delayed request. B has all votes and commits with C, while D wins term 6 with C's lost vote. | A recovering voter's vote counts only if the same process granted the pre-vote, so it restarted before any vote was cast. |
| The leader remembers a match index that the old disk no longer has, and never resends those entries. | A reply is the follower's whole state, and a new incarnation resets the leader's record. |
| Two of three voters reboot. The leader still hears them but can commit nothing, so they never recover. | Recovering voters do not count for check-quorum. The leader steps down, and all voters elect. |
| That fix was too broad: a leader elected by all voters stepped down at its next heartbeat if they were still syncing. | The processes that elected it count for check-quorum. |
| A truncation can lower the last (term, index). A crash before the watermark is updated then looks like a rollback. | The watermark is lowered before such a write. |
| A crash while replacing a replica leaves a watermark with another identity. | The watermark is written first, so the disk is always the older one. |
| The leader sends a voter's removal before its own fsync and crashes. With two voters, the removed one has the only log that can win. | A voter campaigns until its removal is known to be committed. |
| A new learner announces itself in term 0, which the leader ignored as stale, so joining took a heartbeat interval. Found by a scenario test. | Announcements of any term get a heartbeat. |

One limit remains. If a majority of the voters of an earlier configuration are rolled back to it, and
its other voters never received a later one, they elect a leader among themselves. Nothing on those
disks distinguishes this from a power cut.

After a power cut, four of five voters would be enough if at most one of them was rolled back. That
weakens the guarantee without telling the operator, so it was not built.

## What random testing finds

Each of 16 safety rules was removed in turn, with up to 400 fuzzer seeds. The fuzzer caught 12, eight
of them within 21 seeds. It missed `is_vote_available`, `is_vote_stable`, `can_commit` and
`can_finish_recovery`, which need long, specific interleavings. So each of the 16 also has a scripted
scenario in `tests/unit/consensus/test_rules.py`.

With all rules in place, seeds 0 to 11,999 pass: 26 million messages, 72,920 terms with a leader,
25,542 rollbacks, 25,928 membership changes and 21,532 snapshot installations.
