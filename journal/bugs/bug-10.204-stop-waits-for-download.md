# 10.204: a peer that left during the model's download exited with 1

- **Found by** an independent code review. `Restart=on-failure` then made the peer join again.
- **Cause.** The interpreter joins the threads of every pool at its exit, and the stop's timer reported that wait as a hung disk. A long merge or index build had the same effect.
- **Fix.** Once the stop has finished and the pid file is released, `serve` flushes its log and exits without joining threads, as workers already did.
- **Test.** `test_finished_stop_does_not_wait_for_a_thread`.
