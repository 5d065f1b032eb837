# `recover` restores only one interval of a copy

**Found by** a model reading the documented limits, and reproduced in the simulator.

**Symptom.** A stale copy held the keys on both sides of another owner. The plan restored one side, and restarted the other empty.

**Cause.** A group owns one contiguous interval, and rows could not move in a recovery.

**Fix.** The adjacent owner fetches those rows and stages them with the steps of a handoff. A new log command was rejected: rows that an interrupted run left outside the interval would fail the checksum of every later handoff. The holder's own takeover trims its copy, so it waits until the import has succeeded.

**Cost.** Two new methods. `recover` refuses such a plan until both peers are upgraded. The importer holds the rows in memory.

**Tests.** `test_one_copy_restores_the_intervals_on_both_sides_of_another_owner`, with a new, a small and a live owner.
