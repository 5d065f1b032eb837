# 10.55: an administrator's cancellation reported an applied write as prevented

- **Found by** an independent tester's script.
- **Cause.** The cancellation's record stops the writes of every publisher, but its look-up saw only the administrators' records. The portal example then skipped the ids of a deletion by source.
- **Fix.** The reply is a conflict for each key that any scope's write has recorded. The state is the same as before, so this needs no new command, which the first guess was. A leader of 0.6.0 still gives the wrong reply.
- **Not changed.** A publisher's token cannot cancel an administrator's write: its `prevented` is about that publisher's key. Otherwise a publisher could block a deletion of its own rows. The manual now says which token to use.
- **Test.** `test_administrators_cancellation_reports_what_a_publisher_has_written`.
