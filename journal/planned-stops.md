# Taking turns to stop

**Problem.** `status --safe-to-stop` read a gossiped record, so it passed on 6 of 6 peers at once. Sites with the same patch night could stop a majority.

## Where the wait goes

| Option | Verdict |
|---|---|
| SIGTERM waits | No. Stopping a whole ring would always take the timeout, and a supervisor cannot tell a planned stop from an urgent one. |
| `--safe-to-stop` takes a grant over HTTP | Built, then removed. Existing scripts became safe unchanged, but anyone who reached a peer could hold its group's turns. |
| That endpoint only for loopback, or with a token | No. Behind a proxy every client is on loopback, and an operator has no token: a publisher's is no right to delay other sites. |
| `--safe-to-stop --data-dir` takes a grant over the control socket | Built. Without the option the check is that of 0.5.0, and the old recipe's `systemctl restart` takes the turn. |
| `topicring stop`, also as the unit's `ExecStop` | Built: an unattended reboot waits too, for at most 2 minutes. |

## The rule

- **A grant covers only the time until the stop shows**, not the downtime: from then on, the member's health refuses others. So it is short,
  needs no release, and a site that never returns blocks nobody once it is replaced. It also ends when the leader sees a new process.
- **The leader first has every voter sync an entry.** A voter that crashed a second ago otherwise counts as healthy for 4 s more.
- **A learner counts as a voter.** The first design kept holders from promotions, splits and donations. That changed four rules of placement, and
  let a peer that asks all the time block a repair. Counting it makes any exchange safe, and a repair never looks at grants.
  The price is 2 stops at once in a group of 20, not 17.
- **Only a shrinking group waits for grants**: 2 holders of 5 voters are fine, and of 4 they are not.
- **One order for all groups.** With first come, first served, two hosts with workers in two groups can each hold one turn and wait for the other.
  The order is a hash of the credential and the minute, so it needs no state and favours nobody for long.
- **The expiry is on the median of the voters' wall clocks**, so a new leader and a checkpoint need no conversion.

## Checks

In the simulator, every peer of 1 or 2 groups of 4 to 12 asks at once, stops at a random time within its turn, and stays away for up to 60 s,
while leaders resign every 1 to 15 s. In 63 of 63 seeds, every group kept 3 running voters, and every peer got its turn. With grants ignored, the check fails.

A holder that moves to another group takes its grant along since [10.169](bugs/bug-10.169-stop-grant-stays-behind.md).
