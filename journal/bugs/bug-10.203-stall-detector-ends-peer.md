# 10.203: the stall detector ended its peer

- **Found by** an independent tester's scripts, as a `BufferError` and as a segmentation fault. Both need `TOPICRING_STALL_THRESHOLD_MS`.
- **Cause.** Its thread walked the other threads' live frames in Python. A referenced frame keeps its locals, among them a NumPy view of a `bytearray` that the event loop then had to grow.
  On Python 3.11, `f_back` also allocates, so a collection can pass the GIL to the thread whose frame is being wrapped.
- **Fix.** `faulthandler.dump_traceback` writes the stacks to a file in memory. It holds the GIL throughout, and creates no frame object. `find_records` also keeps no view in a local.
- **Rejected.** Disabling the collector during the walk: the frames would still be referenced across a switch of threads.
- **Test.** `test_sample_keeps_no_local_of_another_thread_alive`.
- **The unexplained exit of 0.6.0**, in one of six loads of 5M rows, fits either form. With the fix, 3 such loads ended without an exit. That is too few to confirm it.
