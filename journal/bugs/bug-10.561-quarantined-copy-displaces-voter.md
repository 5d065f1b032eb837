# 10.561: a peer without space beside a quarantined copy gives its range no voter (open)

- **Found by** the [seed campaigns](../seed-campaigns.md), whose simulated operator deleted such copies.
- **Symptom.** After `recover --keep` or a recovery from an older copy, a peer keeps a copy with lost writes. If its range does not fit beside that copy, it serves only as a gateway. If the copy does not fit in its memory, `recover` refuses, and names it.
- **Cause.** The disk cannot hold both, and the quarantined copy may be the last one of acknowledged writes.
- **Not tried.** No fix. The operator moves the directory elsewhere, or adds space.
- **Tests.** `test_a_peer_without_space_beside_its_lost_writes_becomes_a_voter` is expected to fail. `test_lost_writes_are_found_without_rows_and_a_copy_that_does_not_fit_is_named` checks the refusal.
