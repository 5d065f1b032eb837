# With two `leave` commands, a peer left and rejoined in a loop

**Found by** a model testing the operator's tools.

**Cause.** The first command's end cleared a flag that the second still needed.

**Fix.** The peer counts the commands.

**Test.** `test_cancelled_leave_does_not_end_another_one`.
