# Failure detection: split votes, stalls and slow members

Leases of 3.5 s leave room for an election timeout of only 1.2 to 1.6 s, which is under three
heartbeats. That invites split votes on a WAN and needless elections on a busy host. Figures are in
virtual time, from the harness in `tests/unit/consensus/`.

## Split votes

500 leader crashes at a 165 ms round trip:

| Option | Split votes | Lease gaps | Longest write stall |
|---|---|---|---|
| Random timeouts and pre-vote | 94 | 94 | 5.77 s |
| **A pre-candidate that hears a higher-ranked one waits one heartbeat** | 0 | 0 | 3.94 s |

The rank is (last term, last index, member id). A pre-candidate waits once per campaign, so a member
that can send but not receive cannot block elections. Fixed timeout slots by voter position were
only reasoned about: each dead or outdated voter ahead in the order wastes a slot.

### Unequal round trips

In the full simulator, 2 of 120 elections in four regions still outlasted the leases. The runs above had
one delay on every link, and so hid the cause. A voter could grant a pre-vote and then start its own
campaign. With a nearer majority, it won its pre-vote before the first candidate's vote request arrived,
and 4 survivors voted 2 to 2. A voter that grants a pre-vote now postpones its first campaign by 0.5 s.
The postponement counts from the last heartbeat, so repeated requests do not extend it.

Crashes with a lease gap, of 2,000 each, from `python -m tests.unit.consensus.failover 2000`. In each cell,
as many crashes needed a second election.

| Crashed | Writes a second | Before | After |
|---|---|---|---|
| The leader | 0 | 18 | 0 |
| The leader | 5 | 23 | 1 |
| The leader and a voter | 0 | 1 | 0 |
| The leader and a voter | 5 | 0 | 0 |

The longest gap fell from 1.23 to 0.04 s, and the longest write stall stayed at 3.95 s. In the remaining
case, both campaigns began before either request arrived, and the lower one won its pre-vote first. A quick
retry by the higher candidate was only reasoned about: it could interrupt an election that waits for a
slow disk. The 120 runs of the full simulator were not repeated.

## Stalls

About every second, each of 5 voters pauses with probability 0.5, for an exponentially distributed
time with a mean of 0.3 s. Over 6,000 s:

| Option | Changes of leader |
|---|---|
| Fixed timeouts | 96 |
| **Timeouts extended by twice the largest recent delay, up to 2 s** | 15 |

The extension's cost is that a real crash just after a stall is detected up to 2 s later, and then
leases lapse. It does nothing for the first stall of a quiet leader, of which 0.7 s could cause an
election. A group with short round trips needs little time for the election itself, so it waits 0.75 s
longer and tolerates 1.1 s ([idle cost](idle-cost.md)). On a WAN the leases leave no room for that.

## Slow members

Every lease holder is on the path of every write. Lag is timed from when the voter majority had the
entry, so a slow leader or uniformly slow disks make nobody late. Two simpler policies were rejected
on paper. Refusing renewal only while a member is overdue renews a slow member between sparse writes.
A fixed penalty after one late append punishes a member that has just returned from a partition. A
decaying score with two thresholds does neither. In `test_leases.py`, a member behind a 0.7 s link
delays the first writes by 0.7 s, and after the tenth none by more than 10 ms.

At first only appends that were 0.4 s late counted, so a member that was late by less slowed every
write. A lower fixed limit would take the leases of a distant region. Lateness now starts at 50 ms
plus the member's least recent round trip, capped at 0.2 s, and scores in proportion. The first version
started the timing at the member's previous reply. It understated the lag of a member that was always
behind, which regained its lease. Members that are late by 0.35 s, or by 0 to 0.3 s at random, now
delay no write after the fortieth. A constant delay under 0.25 s cannot be told from distance.
Overload did not trigger the rule: with 250 peers on 8 cores at 1, 2 and 4 times peak load, the ring
listed no lagging member near the end of any run.

## Retransmission

No timeout suits both a 100-byte append and 8 MiB on a saturated host, so there is none. A heartbeat
names the last entry sent, on the connection that carried it, and a rejection rewinds the stream.

Appends are encoded once per follower. A command is opaque bytes, so encoding it is one copy, and
splicing a pre-encoded body after a per-follower header would be the same copy. Not measured.
