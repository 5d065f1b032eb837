# 10.5: a former leader reported the term of entries that it had dropped

- **Found by** reading `EntryLog` for the digests. No run has shown an effect.
- **Cause.** A truncation left `last_term` to the append that follows it. None follows when a leader drops its unwitnessed entries, so its votes and polls named a position that did not exist.
- **Fix.** The truncation sets it. Each append, and each application of an entry, now checks the index, the term and the digest of its predecessor.
- **Test.** `test_log_ends_at_its_real_last_entry_once_the_unwitnessed_ones_are_dropped`.
