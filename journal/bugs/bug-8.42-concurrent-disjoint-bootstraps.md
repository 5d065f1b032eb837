# Two bootstraps of disjoint peers founded two rings

**Found by** a model testing the fix of overlapping bootstraps.

**Symptom.** Three peers had `--join` addresses of three others. Simultaneous commands for the two sets both succeeded.

**Cause.** A command reserved only its founders, and checked their seeds once, before the other ring existed.

**Fix.** It also reserves every peer that the founders' `--join` addresses lead to, and refuses if one of them has no `--join` path back to a founder. Reservations alone failed: the seeds never learned of the ring, and the second command founded its own 20 s later.

**Cost and limits.** Two commands whose founders name each other can both fail after 25 s. Sets that no `--join` connects, or only through a stopped or 0.4.0 peer, cannot learn of each other's command.

**Test.** `tests/simulation/test_founding.py`.

**Closed** for sets that no `--join` connects by [the founding ticket](../founding-ticket.md), which one command spends.
