# 8.182: `recover` failed for an unreadable quarantined copy, and named neither its peer nor its directory

- **Found by** a model reviewing recovery; another showed it on real processes. Never released.
- **Symptom.** The files of one quarantine directory had no read permission. Its peer kept serving, but every `recover`, on any peer, failed with "disk operation failed in DATA_DIR: unable to open database file". Peers usually have equal data paths.
- **Cause.** A survey reads every quarantined copy, and the peer's disk error was passed on unchanged.
- **Fix.** The error names the peer, the directory and the remedy. So does the warning of the task that deletes redundant copies.
- **Rejected.** Skipping the copy, as for a corrupt one: it may be intact, and the last one.
- **Cost.** None. Until the directory is repaired or moved, `recover` still refuses, and that peer deletes none of its redundant copies.
- **Test.** `test_recovery_names_the_peer_and_directory_of_an_unreadable_copy`.
- **Retest.** On real processes, an unreadable snapshot and an unreadable log in a quarantine directory each gave the new error. After the repair, the next run used the copy, without a restart.
