# 8.82: `recover --keep PEER` kept the other side's copy

- **Found by** a model testing partitions on real processes.
- **Symptom.** Each side of a partition had recovered the other's range. `--keep` with a survivor was refused, or it restored that range from the other side, and lost 102 of 200 rows.
- **Cause.** The option also stood for the peer's quarantined copy, whose group had lived on across the partition.
- **Fix.** It names the peer's present group. In other ranges it names the side on which that group served, and only then a copy that the peer itself holds.
- **Cost.** None. One `--keep` now decides all ranges, as documented.
- **Test.** `test_a_kept_peer_names_its_side_and_not_its_quarantined_copy`.
