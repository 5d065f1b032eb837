# A returning voter never caught up

**Found by** models testing replication and rebalancing. A voter under `--max-disk` that needed a snapshot stayed unready. After a power cut, that
kept its range down.

**Cause.** A download needed twice the uncompressed range beside the old copy, on disk and in memory, while writes keep only one range free.

**Fix.** The old copy counts as free, and the peak need is that of a checkpoint: the received file is decoded and closed before the snapshot is
written from the decoded state. Decoding holds the rows once. A member that still lacks room asks to be replaced. Deleting the old copy first was
rejected, because a recovery may need it.

**Limit.** A member whose old copy leaves less room than the new snapshot needs a leader that can remove it, or more space.

**Test.** `tests/simulation/test_capacity.py`.
