# 8.180: a late registration survived `delete --publisher`

- **Found by** a model testing the core, which suspected it. It was reproduced on 5 real peers by a model testing the fix of [8.157](bug-8.157-late-registration-revives-source.md).
- **Symptom.** A registration was issued before `delete --publisher`, and arrived after it and after its own `timeout_ms`. It was applied. After `delete --source`, it got `request_expired`.
- **Cause.** The command lists the publisher's ids and deletes those. No peer learned that the whole publisher was meant, so nothing was recorded for an absent id.
- **Fix.** The command ends by deleting the source `urn:topicring:all-sources`. An overdue registration reads that source's marker together with its own, and either stops it.
  So there is no new request, and a peer of 0.4.0 accepts it as the deletion of an empty source.
- **Rejected, none built.**
  - Deleting each listed source would miss a source that only the late copy has.
  - `DELETE /v1/descriptors?publisher=` without `source` would turn a program's forgotten parameter from an error into a purge.
  - Recording the marker first would let a full range block the deletions that free it.
- **Cost.** The command scans each range once more. If the marker is not recorded, it fails after its deletions, and must be repeated. The limits of 8.157 apply.
- **Tests.** `tests/integration/test_late_registration.py`, and `test_marker_of_all_sources_supersedes_only_its_publishers_earlier_rows` in `tests/simulation/test_source_markers.py`.
- **Attempt to break the fix.** On real peers, an administrator's command succeeded for revoked and other publishers, through either release, before and during an upgrade.
