# An export omitted a source that was updated meanwhile

Found by a model testing the clients and commands. While `sync` gave 1,000 sources new vectors, a slow export
had neither version of 238.

**Cause.** An export was one listing in id order. The new id can be behind its cursor, and the old one deleted
ahead of it.

**Fix.** An update registers before it deletes, so every listing that ends before that moment has the whole old
version, and every one that starts after it the whole new one. The export is the union of several listings,
merged from temporary files. It ends once a listing adds no id and equals the published count. Otherwise it took
4 listings, or 3 for each consecutive one from which a source was seen to hide, up to 12. [8.84](bug-8.84-export-omits-hot-source.md) replaced that rule.

Sources absent from an export of 101,000, on 10 peers:

| Concurrent writes | 0.4.0 | At most 4 listings | The fix | Seconds, 0.4.0 and the fix |
|---|---|---|---|---|
| None | 0 | 0 | 0 | 1.1-1.4, 2.4-2.8 |
| 45 updates a second of 1,000 sources | 11-17 | 0 | 0 in 4 runs | 1.4-2.0, 5.4-6.2 |
| 45 updates a second of 20 sources | 3-7 | 0 | 0 in 4 runs | 1.4-1.7, 5.7-8.4 |
| A `sync` of 1,000 new vectors every 0.7 s | 137-274 | 0-4 | 0 in 12 runs | 1.3-1.8, 5.0-13.5 |

**Rejected.** Appending the absent sources needs no temporary file, but breaks the id order. Failing unless two
listings agree would leave a busy exchange without any backup. Failing on a long gap would let one publisher stop all
backups, by deleting a source and registering it again. A snapshot needs every range to retain deleted rows
for an anonymous reader, across handoffs and restarts.

**Cost.** The times above, space in `TMPDIR`, and no row before the last listing. A backup has every version
that was listed, so the first `sync` after a restore may need `--max-delete`.

**Test.** `tests/unit/files/test_export_during_updates.py`

**A source that hides from every listing.** A message alone let that export pass. It now fails if at least 6 counts were taken, and each exceeds the
union of all listings: the publisher then had a descriptor that the export lacks. Failing for every unconfirmed publisher was measured too. Of 20 exports
on 10 peers, none of which lacked a source, these would fail:

| Concurrent writes, by 4 threads | Every unconfirmed publisher | Counts above the union |
|---|---|---|
| 375 registrations a second | 20 | 0 |
| 188 short-lived descriptors a second | 18 | 0 |
| 240 updates a second of 4 sources | 20 | 0 |

**Open, and why no client can close it.** Other writes of that publisher mask the excess, as an expected failure in that file shows. Take a steady import, and the same import
beside a source that always moves behind the cursor. Both return the same listings. The second's counts are higher by one, as the first's are if
the next row arrives just before each count. So any rule that fails the second fails an export beside an ordinary import. Only the rejected snapshot tells them apart.
A source that moves at random hides from 12 listings with a probability of at most 6 in a million.

A second model ran 34 exports beside registrations, short-lived descriptors and repeated `sync` runs. None failed or lacked a source.

**A proof from the peers, built and not released.** In a prototype, each replica retained its last 8 MiB of deleted rows by log index. A reader took every range's position, listed,
and fetched the rows deleted since. That union has every descriptor that existed when the listing began. A handoff, or a replica without those entries, voids the proof.

| Concurrent writes | Peers, rows at the end | Listings with a proof | Deleted rows added to each |
|---|---|---|---|
| Single registrations | 10, 104,000 | 29 of 29 | 0 |
| Continuous updates of 4 sources | 10, 104,000 | 17 of 17. Without the deleted rows, 5 lacked a source; with them, none. | 72-100 |
| Short-lived descriptors | 10, 104,000 | 13 of 13 | 81-105 |
| An import of up to 1,000 rows a second | 10, 141,000 | 39 of 40 | 0 |
| The same, while 12 peers join | 22, 225,000 | 45 of 56 | 0 |
| Two such imports, and listings of 15 s | 20, 2,036,000 | 11 of 19 | 0 |

So a fix exists in principle, and with repetitions this one would have served these rings. It was rejected for these reasons:

- An export needs no token, so anyone could read withdrawn descriptors. A forged position returned one 3 s after its deletion was acknowledged.
- Returning only digests of the deleted sources avoids that, but must fail an export that lacks a source with a deletion during every listing. A probe that registers and deletes
  one source 3 times a second had a deletion during 36 of 36 listings, and was in 1. So about 7 of 10 exports would fail, and any publisher could stop all backups.
- One handoff anywhere voids the proof. With 4 ranges, an import cost 8 of 19 listings theirs, so we expect a ring of 200 ranges to get none. That was not measured.
- A peer of 0.4.0 gives no proof, so a busy exchange would have no backup during its upgrade.

A complete fix needs deleted rows in the replicated state, moved by handoffs, and positions that a reader cannot forge.

**Closed in 0.6.0.** The peers now say which publishers deleted during a listing, and an export without that proof exits with 3. See [export-proof.md](../export-proof.md).
