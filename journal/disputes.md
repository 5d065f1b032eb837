# Disputes, and the end of automatic settlement

## The problem

A fence covered every group that the survey could not reach. If such a group was only cut off, its members learned of the fence at first contact, quarantined their copies and joined the
new owner. Answers stayed complete and `status` stayed green. A grant makes that need a false statement by the administrator, but a partition and a loss look the same to the administrator too.

Rival recoveries had a second mechanism: the peers compared the sides' writes and settled by themselves. Each fix of that comparison produced a bug
([8.67](bugs/bug-8.67-settlement-drops-writes-before-recover.md), [8.199](bugs/bug-8.199-rival-handoff-interval.md), [8.202](bugs/bug-8.202-keep-restores-other-copy.md), [8.213](bugs/bug-8.213-rival-group-quarantines-itself.md),
[8.216](bugs/bug-8.216-settlement-leaves-two-voters.md)). Now both cases stop the keys until an operator chooses. The rules are in the [membership README](../src/topicring/fencing/README.md#disputes).

## How a dispute travels

| Option | Result |
|---|---|
| A rival fence that the member publishes | Release 0.5 would obey it. But it needs a generation that all members derive alike, between the fences that they knew and the disputed one. It would also stop every range of that recovery. Not built. |
| A separate set, with its own call | The survey, the fence check and the exchange at a start would each need a second message. A peer could pass on a fence without its dispute. Not built. |
| A field of the fence, merged as a union | Chosen. It needs no new method, and one write stores both. |

Gossip carries the disputes as small items beside the fence, because a fence lists every unreachable peer. Those items also go to every open link: once a peer knows a dispute,
the new owner is on its range map no more, so the flood between neighbouring leaders would pass it by.

## Who disputes

The first rule was "a member that was given up, and heard a leader in the last 60 s". It needed three changes.

- **A heartbeat is weak evidence.** `leader_heard_at` starts at the time of the process's start, and a resumed process reads old heartbeats from its socket. The expiry of the last lease grant has neither fault.
- **A returning minority would dispute an ordinary recovery,** which can finish in under 60 s. So a member without a leader is silent if the restored copy includes its log.
- **Restarts erase the evidence.** In `formal/disputes.pml`, the variant `WITHOUT_LATER_WRITE` loses an acknowledged write once all members restart before they have stored the dispute.
  Storing the time of the last heartbeat would cost every idle peer a periodic fsync, and a majority that was killed and restarted within a minute would dispute too. The log already has better
  evidence: a write that was issued after the survey. A client's clock that is ahead can cause a needless dispute, and one that is behind can hide this evidence.

What remains: a group that took no write after the survey, and whose members all restart or lose their leader for 60 s before the contact, raises no dispute. Its copies go to quarantine.

## When a dispute ends

"Any later fence resolves it" fails in the model (`WITHOUT_DISPUTE_LIST`): the second recovery may not have known the dispute. So a fence lists the disputes that its survey knew, by fence and group.
The interval is not part of that identity, because members of one group can differ in it.

## Choosing

The first version of `--keep` chose whole sides. It passed all tests until one asked for the old result of `test_no_row_is_lost_if_both_sides_of_a_partition_recover`: there, each side has restarted
the other's ranges empty, so no side has all rows. A rule that let the more specific of two names win could not express that either, and it guesses. So `--keep PEER:START` names a range, and the list
says which side has emptied it. The list had merged adjacent ranges with the same two holders, which hid exactly that boundary.

## What the random runs found

`mistaken_recovery` partitions a converged ring, recovers on the cut-off side, restarts followers of the other, heals, and keeps the serving side.

- **Seed 51, 1 of the first 60.** A restarted member disputed the interval of its checkpoint, the whole key space, and `--keep` found no copy of its side for most of it. A dispute now has only
  the keys that the whole log owns and that the fence has assigned. For the same reason, a restarted member of an unaffected group is judged by its whole log.
- **Seeds 1026, 1031 and 1041, with disk limits.** No quarantined copy was ever redundant after `--keep`, not even the kept side's, so small disks stayed full. The fence now records the kept log unless a
  rejected copy could pass for a prefix of it. The simulator was at fault too: its limits did not follow the rows while two sides existed.

After those fixes, 230 of 230 seeds passed, 80 of them after random faults.

The run checks reads on all peers from 10 virtual seconds after the first dispute. Before that, a peer that has the fence but not yet the dispute can still answer from the new owner.
A member that disputes never does, which `test_ring_gives_no_wrong_answer_after_one_cut_off_peer_has_recovered_it_empty` checks with reads throughout the contact.

The model has 1,171,862 states with 2 members, each of which stands for a majority. With 3 members, its search did not end in 200 s.
