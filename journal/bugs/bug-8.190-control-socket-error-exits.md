# 8.190: a peer with a copy exited if it could not store its control socket's name

- **Found by** a model testing [the fix of 8.184](bug-8.184-full-inodes-exit.md) on real processes.
- **Symptom.** A peer started on a read-only volume with a quarantined copy, or on a full one without the file `control-socket`. It exited, and `recover` planned without its copy.
- **Cause.** Only `DiskFailedError` repeats a start, and this one write raised a plain `OSError`.
- **Fix.** It raises `DiskFailedError`. In both cases, `recover` now refused until the disk was repaired and the peer had started.
- **Kept.** On a full disk the peer still uses the last name ([8.169](bug-8.169-start-on-full-disk-exits.md)). Waiting instead would stop a peer that can serve.
- **Cost.** That of any repeated start: a supervisor sees no exit.
- **Test.** `test_recovery_is_refused_while_a_peer_cannot_store_its_socket_name`.
- **Retest.** On a read-only mount, a real peer retried for 60 s with constant counts of threads and descriptors, and served all rows after a remount.
