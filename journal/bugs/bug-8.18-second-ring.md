# 8.18: a later `bootstrap` founded a second ring of a running exchange

- **Found by** a model testing the operator's tools.
- **Symptom.** An institution bootstrapped 3 new peers while their `--join` peer was down. Complete listings then had 100 and 10 of 110 rows.
- **Cause.** The only check was that the named peers knew no ring.
- **Fix.** Only the administrator can found a ring; the command and the peers both check that. Every `--join` address of a founder must answer, and know no ring.
  Recording the ring in the exchange directory was rejected: a restore founds a new ring from the same directory, and a copy of it would lack the record.
- **Cost.** A founder's `--join` peers must be running during `bootstrap`.
- **Test.** `tests/simulation/test_founding.py`.

**Failed fix.** Refusing every silent seed also refused a first bootstrap whose founders list each other and a peer that starts later. A silent seed is now accepted if a founder has `--join` to another founder, so such founders can still found a second ring while their seeds in the first are down.

**The administrator's second ring.** Founders that reach no peer of the first ring cannot know of it, so the directory records it after all, in `ring.json`.
The record is written before any founder learns the ring id, and by every command that reaches the ring, which covers older copies once they are used.
A later `bootstrap` probes the recorded addresses. A ring that answers always refuses it. Silence proves nothing, so it needs `--replace-ring` unless every issued peer is seen empty.
An interrupted command can be repeated once all its founders are seen empty.

- **Rejected.** Treating a directory without a record as founded would refuse the first `bootstrap` of one that an earlier release created.
- **Cost.** A restore needs the option if peers are missing or institutions exist, and waits 10 s for silent addresses. `bootstrap` needs a writable directory.
- **Test.** `tests/integration/test_second_ring.py`. It replaces an expected failure in the simulator, which has no exchange directory.
- **Open.** A copy that has never reached the ring, with founders that cannot reach it, has exactly the inputs of a first `bootstrap`, so no check can refuse it.
  The same file has the expected failure.

**A local cluster's second ring.** `cluster up --exchange-dir` passed `--replace-ring` itself, because a deleted cluster never answers. It therefore also replaced a stopped one.
The exchange directory now lists where local clusters keep their data. A new cluster founds a ring only if every issued peer and recorded address is in that list, and no listed directory exists.

- **Rejected.** Dropping the option would refuse a new cluster after `cluster down --delete`. With the same `--base-port`, it would also take the new, empty peers for the stopped ones.
  A record that the deletion writes would miss a directory that its owner removes, such as a temporary one.
- **Cost and limits.** After an `issue-peer`, an admission or a change of hostname, a new cluster needs `ring.json` deleted.
- **Unmounted data** counted as deleted too. The list now has the mount points above each data directory, and a new cluster is refused while one of the recorded ring's is absent. With a real tmpfs, the refusal came,
  and the ring restarted once it was mounted again. A cluster that is deleted and then unmounted needs `ring.json` deleted. `os.path.ismount` misses a bind mount within one file system.
- **Open: moved data.** Take two runs: the owner removes a stopped cluster with `rm -r`, or moves it to another host with `rsync` and then the same `rm -r`. This host's files, watermarks and mounts are the same afterwards.
  So a check that refuses the second run also refuses the first, which is plain use. An expected failure shows it.

**Retested by another model.** A failed first start, `cluster add`, `--join`, a relative directory and a deletion behaved as documented. One certificate issued elsewhere, even for a deleted cluster of 0.4.0, makes every later new cluster need `ring.json` deleted; so does, once, a `--via` that is not the advertised address.

A third model reached the data through a symbolic link into a mount, and moved the mount away: the new cluster was refused. With another, empty file system at the same mount point it was founded, as for moved data.

**Closed** by [the founding ticket](../founding-ticket.md), which replaces the list of local clusters.
