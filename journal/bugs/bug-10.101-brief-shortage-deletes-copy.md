# 10.101: a brief shortage of memory made a voter delete its copy

- **Found by** an independent tester's script: under anonymous batches, two voters left a range that was at 2% of their capacity, and did so again after each return.
- **Cause.** One sample of the whole process's size was taken for the size of the range.
- **Fix.** What requests and the log hold counts as free. A member leaves only if no memory is free, and either its range exceeds its capacity, or that has lasted for 30 s. Garbage is collected meanwhile.
- **Test.** `test_brief_shortage_costs_no_copy`.
