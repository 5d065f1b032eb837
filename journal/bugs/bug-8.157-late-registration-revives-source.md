# 8.157: a late registration undid a later deletion by source

- **Found by** a model testing the core on real peers.
- **Symptom.** A proxy held the registration of a new descriptor past its `timeout_ms`, while the publisher withdrew or updated the source. The late copy was applied, in 6 of 6 rounds.
  So was an administrator's late copy, after the publisher had deleted the absent id.
- **Cause.** The fix of [2.5](bug-2.5-write-after-deadline.md) compares requests for each id, and a deletion by source recorded nothing under an id that it had not listed.
  The deletion of an absent id counts only for its own publisher, and an administrator's write was looked up under none.
- **Fix.** After a complete listing, a deletion by source records a *marker*: a deletion that matches nothing, under a hash of the publisher and the source. So there is no new log command or format,
  and the marker moves with its key. For a registration whose key is older than its timeout, the entry peer asks that range for the publisher's later markers.
  The rows' leaders omit those rows of a marked source that are absent and have no record, so a retry keeps its outcome and the kept descriptor can still be written.
  An administrator's row is looked up under its publisher.
- **Rejected, none built.**
  - Refusing every overdue registration of an absent id would refuse retries, and every new descriptor from a slow clock.
  - A marker in every range would make each update a write on every peer, and a split would leave one half without it.
- **Second fix.** The first treated a marker that was not written, or could not be read, as absent, so that one range's outage would stop no retries to the others. That chose availability over the right answer.
  - A full range records markers from its allowance of unmatched ids. A deletion whose marker is not recorded gets 207.
  - If the markers cannot be read, an absent row without a record gets `unavailable`, and a retry with the same key can succeed later.
  - A range that has evicted a later record, or was recovered since, reports every source as marked.
  - The markers are a quorum read on any member. A deposed leader had answered from its old state.
- **Wrong guess.** Any member seemed able to bound the markers' times by its voters' clocks. Only the leader knows those, so every overdue registration got `unavailable` during an election. A follower now counts all later markers.
- **Remainder.** The late copy is still applied if its entry peer, its row's leader or the member that is asked for markers runs 0.4.0, or if such a peer coordinated the deletion.
  That release records and reports no markers, and omits no rows. An upgraded peer then cannot tell the late copy from the retry of a write that never arrived.
  It could only refuse every overdue registration of a new descriptor until the last operator upgrades, and 0.4.0's manual tells programs to retry so. Cancelling the key stops the copy.
- **Cost.** A deletion by source makes one more replicated write, and gets 207 while the markers' range takes none. A full markers' range admits about 90 a second from a publisher, beyond its allowance and the refunds for its own rows.
  An overdue registration takes two more round trips, and adds no descriptor while the markers' range lacks a majority. With a key that is over 2 minutes old, it gets `request_expired` if that range is busy.
  A client whose clock is behind by more than its timeout sends only overdue registrations. It also gets `request_expired` for a new descriptor of a source that another has just deleted.
- **Tests.** `tests/simulation/test_source_markers.py`, with the remainder as an expected failure, and `test_held_registration_of_an_administrator_does_not_undo_a_deletion`.
- **On real peers,** the second fix refused the late copy while the markers' leader was paused or killed, while their majority was paused, and after 300 deletions in a full range.
  Other overdue registrations got `unavailable` only during that outage and, with `timeout_ms=1000`, at the start of the leader's pause.
- **Attempt to break the first fix.** On real peers, it held with clients' clocks from 100 s behind to 50 s ahead, beside peers of 0.4.0, through splits, and while the markers' range was full, paused or killed.
  The attempt found [8.179](bug-8.179-write-split-divides-markers.md), [8.180](bug-8.180-late-registration-after-purge.md) and [8.181](bug-8.181-marker-listing-scans-all.md).
- **Attempt to break the second fix.** On real peers, beside peers of 0.4.0, updates with keys 30 s old succeeded, and so did an import of 60,000 rows from a clock 20 s behind, through a leader's crash.
  The costs above appeared, where 0.4.0 accepted the registration: a retry after a 135 s outage of the row's range, and an old key during an outage of the markers' range and after its recovery.
  The attempt found [8.205](bug-8.205-late-registration-after-sync.md).
