# 10.80: a finished write retained its whole batch

- **Found by** an independent tester's script: under a steady bulk load, an entry peer grew from 250 to 786 MiB in 11 minutes.
- **Cause.** The closure `check_leader` in `_SpanWrite._wait_while_leading` referred to itself and to the write. Only a full collection freed that cycle.
  A failed attempt formed a second one: its error's traceback held the frame, which held the error through the call's future.
- **Fix.** The check is a method, and a handled error loses its traceback.
- **Test.** `test_finished_write_frees_its_batch_without_garbage_collection`.
