# A dead range raised no alert after a restart of all peers

**Found by** a model testing the operator's tools.

**Cause.** Only a range with a record could be leaderless, and survivors that have not applied their logs may build none.

**Fix.** The metrics and `status` count each gap in the map as a leaderless range. The metrics exempt a peer's first 8 s, and a peer that has not
joined. `status` cannot name that range's voters.

**Test.** `tests/simulation/test_map_gaps.py`.
