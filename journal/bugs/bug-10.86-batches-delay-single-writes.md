# 10.86: a bulk load delayed the same client's single writes by up to 28 s

- **Found by** an independent tester's script, before the release: one thread in `register_many`, and another in `delete`.
- **Cause.** Both shared one window, which was smaller than a batch after a refusal.
- **Fix.** Batches have their own windows and queue, as they have their own share on the peers.
- **Test.** `test_refused_batches_delay_no_single_write`.
