# 8.141: `revoke --via` a peer of a replaced ring succeeded

- **Found by** a model testing the operator's tools.
- **Symptom.** After a restore, one host returned with its old disk. `revoke` through it reported success, the new ring still accepted the token, and `ring.json` named the old ring again.
- **Cause.** No command compared the peer's ring with the directory's record.
- **Fix.** `bootstrap` lists the rings that it replaces in `ring.json`. `revoke`, `renew` and `replace-root` treat a peer of such a ring as unreachable, and name the reason.
- **Rejected.** Refusing every ring but the recorded one would stop the daily `renew` of any other copy of the directory after a restore. Ring ids are random, so a copy cannot tell which of two rings is newer.
- **Cost.** To return to a replaced ring, the administrator deletes `ring.json`. These commands refuse a damaged `ring.json`, which they used to overwrite.
- **Open.** An institution's directory, or a copy that did not run that `bootstrap`, has no such list. The returned peer knows no newer ring either, so nothing that the command sees differs from a peer that is cut off.
- **Test.** `test_commands_refuse_a_peer_of_the_replaced_ring`, with an expected failure for the copy.
- **Retest.** Peers of two successively replaced rings were refused. A ring that 0.4.0 founded, and that no newer command has reached, is not in `ring.json`. So even the directory that ran `bootstrap` lacks its id, and the bug remains as for a copy.
- **Narrowed** by [8.171](bug-8.171-empty-peer-joins-replaced-ring.md): a returned peer that has had contact with the new ring refuses the commands of every directory.

**Closed** by [a leader's confirmation](../confirmed-trust-changes.md) of the peer at `--via`.
