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
