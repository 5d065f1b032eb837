# 8.157: a late registration undid a later deletion by source

- **Found by** a model testing the core on real peers.
- **Symptom.** A proxy held the registration of a new descriptor past its `timeout_ms`, while the publisher withdrew or updated the source. The late copy was applied, in 6 of 6 rounds.
  So was an administrator's late copy, after the publisher had deleted the absent id.
- **Cause.** The fix of [2.5](bug-2.5-write-after-deadline.md) compares requests for each id, and a deletion by source recorded nothing under an id that it had not listed.
  The deletion of an absent id counts only for its own publisher, and an administrator's write was looked up under none.
- **Fix.** After a complete listing, a deletion by source records a *marker*: a deletion that matches nothing, under a hash of the publisher and the source. So there is no new log command or format,
  and the marker moves with its key. For a registration whose key is older than its timeout, the entry peer asks that range's leader for the publisher's later markers.
  The rows' leaders omit those rows of a marked source that are absent and have no record, so a retry keeps its outcome and the kept descriptor can still be written.
  An administrator's row is looked up under its publisher.
- **Rejected, none built.**
  - Refusing every overdue registration of an absent id would refuse retries, and every new descriptor from a slow clock.
  - A marker in every range would make each update a write on every peer, and a split would leave one half without it.
  - Refusing the registration when the marker cannot be read would let one range's outage stop retries to all the healthy ones.
- **Remainder.** So the late copy is still applied if the marker's range is full, does not answer the deletion or the registration in time, or has a leader of 0.4.0.
  Likewise if that range has evicted the marker, after 2 minutes or more, while the row's range has evicted nothing as new. Cancelling the key stops it in each case.
- **Cost.** A deletion by source makes one more replicated write, alongside its deletions. An overdue registration takes one more round trip. While the marker's range is silent, either waits up to 2 s.
  A client whose clock is behind by more than its timeout gets `request_expired` for a new descriptor of a source that another has just deleted.
- **Tests.** `tests/simulation/test_source_markers.py`, with the remainder as an expected failure, and `test_held_registration_of_an_administrator_does_not_undo_a_deletion`.
- **Attempt to break it.** On real peers, it held with clients' clocks from 100 s behind to 50 s ahead, beside peers of 0.4.0, through splits, and while the markers' range was full, paused or killed.
  The attempt found [8.179](bug-8.179-write-split-divides-markers.md), [8.180](bug-8.180-late-registration-after-purge.md) and [8.181](bug-8.181-marker-listing-scans-all.md).
