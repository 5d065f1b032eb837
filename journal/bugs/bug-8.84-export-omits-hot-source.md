# 8.84: an export stopped listing while a source was still hidden

- **Found by** a model testing the fix of 8.4.
- **Symptom.** Beside 10 continuously updated sources, 10 of 300 exports of 25,000 rows lacked one, with exit code 0 and no message.
- **Cause.** The export ended after 4 listings, even if the published count was higher. Only a source that it had seen could prolong it.
- **Fix.** Each publisher is listed until a listing adds none of its ids and equals its count, up to 12 times. The result names those
  that reach the limit. Then 0 of 300 exports lacked a source. Failing at the limit would let any steady publisher stop all backups.
  An export to standard output has the message on standard error, unless that is the same file, as under `nohup`.
- **Cost.** During a `sync` of all 1,000,000 vectors, one export took 98 s instead of 57 s, but 76 MB of memory instead of 297 MB.
  Idle publishers are listed only twice.
- **Test.** `tests/unit/files/test_export_during_updates.py`. The remainder of 8.4 stays open: a source can hide from all 12 listings.
- **A second model tried** writes that were timed between pages. It found [8.144](bug-8.144-export-withdrawal-masks-source.md).

Since 0.6.0, [deletion checks](../export-proof.md) replace the comparison of counts.
