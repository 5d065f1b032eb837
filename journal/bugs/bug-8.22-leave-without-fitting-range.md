# `leave` never ended on a peer that no range fits

**Found by** a model testing the operator's tools.

**Cause.** A peer had to join a group before it could leave, in case it had lost a disk and still had a slot.

**Fix.** A peer that cannot join may leave if its map is complete, no record lists it, and no election has asked for its vote.

**Test.** `test_peer_that_no_range_fits_can_leave`.
