# `recover` never finishes beside a group of under 3

**Found by** a model testing the operator's tools on real processes.

**Symptom.** `recover --allow-empty` failed on every run with "fewer than 3 voters".

**Cause.** A takeover was proposed like a write, which needs 3 copies. The first failed takeover also skipped all later ones.

**Fix.** Such a group commits the takeover in a configuration entry, which needs only its majority. A new group of one promises no more. The other takeovers continue after a failure.

**Cost.** None measured.

**Tests.** `test_a_group_of_two_takes_over_the_keys_of_a_lost_neighbour`.
