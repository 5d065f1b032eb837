# 8.128: `delete_source` cancelled no old unknown writes of other sources

- **Found by** a model reading the client, and reproduced on real peers by another.
- **Symptom.** After 15 minutes, any later write should try to cancel a write with an unknown outcome. A client that only called `delete_source` never did, and kept such writes in memory.
- **Cause.** Only `cancel_unknown_writes` called `_cancel_old_writes`.
- **Fix.** `cancel_unknown_source_writes` calls it too.
- **Cost.** While such writes exist, one `delete_source` call a minute takes up to 1 s longer, as other writes do.
- **Test.** `test_deletion_by_source_cancels_an_old_write_of_another_source`.
- **Tried again** by another model, on real peers: with the client's clock advanced, a cleanup during a pause of all peers kept the unknown writes and the call's timeout. The next `delete_source` cancelled them all, and spared `keep`.
