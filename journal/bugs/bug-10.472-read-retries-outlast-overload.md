# 10.472: retried reads sustain and outlast an overload

- **Found by** [the measurements on full links](../full-links.md): at 83% of the capacity, 42% of the answers were still slow 9 to 12 s after an overload. Then by [the overload matrix](../overload-matrix.md): pages of a listing at 3 times a CPU-bound ring's capacity got 9% of it, for over a minute.
- **Cause.** Each refused read was retried about once a second, for 8 s, or 60 s for a page or a batch. Refusals then took the peers' CPU, and the clients held seconds of work, which only the spare capacity could drain.
- **Fix.** A retry of a refused read waits for a token, and answers earn the tokens. For 10 s after a read has been refused until its deadline, only 16 may wait, and the others raise `OverloadedError` at once. The pages then got 69% of the capacity; one run each.
- **Rejected.** Failing a read that finds no token would also fail bursts that retries now save completely.
- **Wrong guess.** That the limit on the backlog was enough. With a timeout of 60 s, it begins only after a minute.
- **Tests.** `tests/unit/client/test_read_retries.py`.
