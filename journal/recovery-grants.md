# The administrator grants every fence

**Problem.** On 11 real peers of 0.5.0, the operator of one firewalled learner followed the advice of `status`, and then that of `recover`. When the firewall opened,
the healthy ring quarantined its copies and gave complete answers without their rows. To one peer, a partition and a loss are the same messages,
so no check on that peer can help. Only someone who can ask the other institutions has more evidence.

## Who checks the grant

| Option | Assessment |
|---|---|
| The command | Any program that uses the control socket bypasses it, and so does the command of 0.5.0. |
| Every peer, with the grant inside the fence | A peer of 0.5.0 drops unknown fields when it relays a fence, and stored fences have no grant. |
| **The peer that runs it, at the control socket** | It stops mistakes, which is the threat: admitted peers are trusted anyway. The simulator needs no keys. |

Later, every surveyed peer was made to check it too ([10.121](bugs/bug-10.121-grant-checked-by-one-peer.md)).

The control commands have new names, so a command of 0.5.0 cannot start a recovery on a new peer, and a new command cannot start an unchecked one on an old peer.

## What is signed

| Option | Assessment |
|---|---|
| A digest of the plan, beside a description | The operator could edit the description, and the administrator would sign something else. |
| The description, compared for equality | Any write to a live neighbour, and any member that fails elsewhere, would void the grant within its hour. |
| **The description, compared part by part** | The request has only what is compared. The count of reachable peers is left out, since it changes all the time. Giving up fewer peers than granted is accepted. |

A grant needs no stored nonce: it lists the earlier fences, and publishing adds one. That also removed the retry of the higher of two concurrent runs, which published a second fence.
The cost is a new grant after a run that failed midway. The grant names no executing peer, because the plan is the same wherever it is computed, or else is refused.

## What "reaches at most half of the ranges" means

"Some member answers" would let a cut-off learner reach its own range, and so all of a ring with one range. "It has a leader" would call a peer cut off while it is linked to every voter of a ring that waits for a confirmation.
So a range is reached if its leader or a majority of its voters answers. Each lost majority in a ring of one or two ranges therefore needs `--minority`.
A local cluster is exempt if its pid files show that the given-up peers have no process, which is real evidence.

## Clocks

A request can wait for hours and a grant for one, so the two clocks are never read together. Two inequalities remain: the request is not from over 60 s after the signing,
and the run is not from over 60 s before it. The second is the one that safety needs, because every lost write precedes the signing. A fast clock can pass by the request's age, and then costs writes for up to an hour.
With that bound, the floor's correction could go: it had let the retry of a lost write undo a later one (1.13).

## Peers that run but cannot show their copies

In 0.5.0, one read-only disk anywhere blocked every recovery until that peer was revoked, and `revoke` itself was refused while a range had no owner.
Such a peer cannot say what it holds, so the evidence is who lists it. If no present member shows a copy, that list is unknown, and every peer blocks as before.

**Wrong guess.** The first version exempted the bystander only from the plan, and passed in the simulator with a removed member. On real processes the bystander was still an absent member of its group.
The last startup probe after the 22 s then failed the run, with the fence already published. The plan now hands the wait a set of peers to ignore, and the test has both cases.

## Undoing a recovery

| Option | Assessment |
|---|---|
| `--keep PEER`, when no range lacks a leader | The founder then holds the replaced copy, so repeating the command would undo the undoing. A peer can also have several copies. |
| **`--restore GROUP`** | All former members print the same command, it takes their best copy, and a repetition finds nothing to restore. |
| The serving group drops the keys in a `Takeover` | Its rows would be deleted and not quarantined, and the rest of its range may not be contiguous. |
| One fence to stop the group, then an ordinary recovery | Two fences for one grant, and a second plan that the administrator has not read. |
| **One fence, and the group's other keys from its leader** | The leader's log grows until the fence arrives, so the usual check for an unchanged log is replaced by one for the best log of a fenced majority. |

A founder used to overwrite its fenced replica, which is harmless only if it is founded on that replica. It now quarantines it whenever an operator has chosen a copy.

The warning counts every write that the ring lacks, and not only those known as acknowledged: a follower learns that a heartbeat later, and stores it later still.

**Wrong guess.** A copy first counted as unchanged if it had the fence's generation and no write at it. On 15 real peers, the balancer moved a boundary soon after the recovery.
After the undoing, 5 peers advised reverting to the empty range. Deduplication records move with their keys, so they now decide, at the price of replaying a suspected copy once.
Two false warnings remain, and neither changes anything without a grant: a snapshot past the restored log counts as a write, and so does a chain of two recoveries without a write between them. Bug 10.148 has their later fix.

## Measured

On 15 local peers with 6,000 descriptors, one run each: `--request` 0.6 s, `grant-recovery` 0.4 s, `--grant` 22.9 s, and `--restore` 4.8 s.
