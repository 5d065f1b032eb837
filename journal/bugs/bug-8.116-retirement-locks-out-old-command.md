# A root replacement locked out an institution's 0.4.0 commands

**Found by** a model testing upgrades on real processes.

**Symptom.** All peers had upgraded, and the administrator ran `replace-root --finish`. An institution's 0.4.0 `revoke` then failed, and said
to use another copy of the directory. Its daily `renew` makes the same check.

**Cause.** [The fix of retired keys](bug-4.15-retired-key-signs-revocations.md) gave the retirement format 2, which 0.4.0 refuses. It checked
the peers' versions, but the commands may run on other hosts.

**Fix.** The retirement has format 1 again. Release 0.4.0 ignores the revocations in it, and upgraded peers enforce them as before.

**Cost.** None.

**Test.** `test_retirement_has_the_format_that_older_commands_accept`.

**Retested.** After each of two replacements, the 0.4.0 `renew`, `issue-token` and `revoke` worked for the administrator and for two institutions.
