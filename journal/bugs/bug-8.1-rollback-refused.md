# 8.1: one upgraded peer of five could not return to 0.4.0

- **Found by** a model testing the operator's tools, in unreleased code.
- **Symptom.** After one start of the new code, 0.4.0 refused the directory, although the other four members had not upgraded.
- **Cause.** New log commands need a new format version, and every record's envelope carried that version, from the first start.
  Snapshot transfers use the same envelope, so a 0.4.0 receiver would also have refused every transfer.
- **First attempt.** Only transfers kept version 2. That left the rollback broken.
- **Fix.** Envelopes stay at version 2. The directory's `format` value rises to 3 just before the peer stores a configuration in which
  every member has protocol version 5. Nothing that 0.4.0 would misread is proposed before that.
- **Cost.** One extra synced file write in a directory's life. A peer that has been in an upgraded group cannot return, even if it later joins a mixed one.
- **Tests.** `tests/compatibility/test_rollback.py`, `test_transfer_envelope.py`.
