# 10.153: deleting a corrupt copy freed no disk space

**Found by** an independent tester's script, on real processes.

**How it showed.** One of 3 peers, with room for one copy, deleted its corrupt one, and still reported `no_fitting_range`. The range refused writes.

**Cause.** The replica whose start had failed was unreachable, but in reference cycles, and kept the files open. An idle peer started no full collection.

**Fix.** The store closes the files of a copy as it finds it corrupt, and the cleaner frees the released files after each deletion. The first fix ran a full garbage collection instead.

**Test.** `test_deleted_corrupt_copy_leaves_no_file_open`. It creates the cycle itself: without that, it passed in the simulator before the fix.
