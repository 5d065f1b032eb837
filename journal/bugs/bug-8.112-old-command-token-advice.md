# The refusal of a token from the 0.4.0 command gave advice that never worked

**Found by** a model testing upgrades on real processes.

**Symptom.** After an upgraded `revoke --publisher`, every token that 0.4.0's `issue-token` issued for that publisher got 401. The error said
to run `revoke --via` and issue another, which got 401 too.

**Cause.** A token proves that it is later than a revocation by naming it, and 0.4.0 names none. The error assumed an outdated directory.

**Fix.** The error and the docs say to upgrade the issuing command.

**Rejected.** Accepting such tokens. They have no time of issue, and their lifetime varies, so a peer cannot tell them from the tokens that
the revocation must end, which in an upgraded exchange all come from 0.4.0.

**Cost.** An upgrade step for whoever issues that publisher's tokens. A revocation by the 0.4.0 command does not affect later tokens.

**Test.** `test_refusal_of_a_token_without_an_epoch_names_the_upgrade`.
