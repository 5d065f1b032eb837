# 10.206: the supervisor still crashed if connections arrived during a stop

- **Found by** an independent code review, with a window widened by `strace`.
- **Cause.** The earlier fix tested whether the descriptor's number was still registered. A dialer that was accepted in the same poll reused the number of the closed listener.
- **Fix.** The selector's key itself must still be registered.
- **Test.** `test_dialer_takes_the_descriptor_of_a_listener_that_a_stop_has_closed`.
