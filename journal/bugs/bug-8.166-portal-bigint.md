# 8.166: a BigInt in a vector blocked its source in the portal example

- **Found by** a model testing the clients.
- **Symptom.** After one such `publishDataset`, every write of that source failed until the process ended.
- **Cause.** The encoder's error counted as an unknown outcome, and the cancellation needs the same vector encoded.
- **Fix.** The dataset is encoded once before the write starts.
- **Test.** `test_dataset_that_is_not_json_does_not_block_its_source`.
- **Retest.** None of 14 invalid datasets, such as cycles, typed arrays and lone surrogates, blocked its source on real peers.
