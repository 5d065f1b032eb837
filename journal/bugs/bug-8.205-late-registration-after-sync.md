# 8.205: a late registration survives `sync`

- **Found by** a model fixing [8.157](bug-8.157-late-registration-revives-source.md), which suspected it. It was reproduced on 3 real peers by a model testing that fix.
- **Symptom.** A registration of a new vector was issued before a `sync` that withdrew its source, and arrived after it and after its own `timeout_ms`. It was applied.
  A late copy of the listed descriptor got `request_expired`, and so did a new vector after `delete --source`.
- **Cause.** `sync` deletes by id, so it records no marker for a source. The manual warns that an uncancelled write can arrive after the next run, as in 0.4.0.
- **Failed attempt.** A `sync` that deleted anything ended by deleting the source `urn:topicring:all-sources`, as in [8.180](bug-8.180-late-registration-after-purge.md). That stopped this copy, but was not kept:
  - A late registration of a source that was never published still survived. That `sync` changes nothing, and an unchanged file must cause no write.
  - A row with that reserved source was registered and then deleted, and the command succeeded.
  - Each such `sync` would scan every range again, and fail after its writes while the markers' range takes none.
- **Not built.** A deletion by source for each changed or withdrawn source scans every range each time, and misses the unpublished source too.
- **Open.** Commands and clients cancel their failed writes, so it takes a killed command, a failed cancellation or another program. The next `sync` deletes the descriptor.
- **Test.** `test_overdue_registration_does_not_undo_a_sync` in `tests/integration/test_late_registration.py`, expected to fail.

**Closed as semantics.** A write that never completed is concurrent with the `sync`. `test_overdue_registration_outlasts_one_sync_unless_cancelled` replaces the expected failure, and shows both remedies.
