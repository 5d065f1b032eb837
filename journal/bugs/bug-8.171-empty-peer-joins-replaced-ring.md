# 8.171: an empty peer adopts the id of a replaced ring

- **Found by** a model testing the operator's tools, which suspected it. Another reproduced it on 5 real peers. It was also reported as 8.178.
- **Symptom.** After `bootstrap --replace-ring`, one host returned with its old disk. An empty peer with `--join` to it stored the old ring's id.
  With `--join` corrected, it still stayed unready, and refused the new ring's peers.
  In another model's run, 4 of 4 empty peers whose `--join` named both rings adopted the old one.
- **It also gave wrong answers.** If no founder of the new ring had a slot in the old group, its emptied voters elected the returned hosts.
  With 1 of 3, 2 of 3 and 2 of 4 voters returned, the replaced ring listed its 50 rows instead of the new ring's 20, and acknowledged writes.
  Its leader was being refused by the new ring's peers at the time.
- **Cause.** An empty peer takes the id of the first ring that it reaches. Ring ids are random, so a refusal did not show which of two rings is newer.
- **Fix.** `bootstrap` gives the founders the ids that it replaces, after all its checks. Every hello repeats them, and every peer of another ring keeps them across restarts.
  A peer of such a ring closes its links, like a revoked one, and tells the others when it refuses them. One without a replica forgets that ring at its next start.
- **Wrong guess.** An earlier analysis expected a signed record and a new protocol. Admitted peers are trusted not to lie, so one optional field of the hello is enough.
- **Rejected, without a trial.** Deriving the new id from the old needs no field. But a hash covers only one replacement, and an order would rank two restores from one backup at random.
  Keeping a peer with a replica excluded across restarts would lock away what may be the only copy of the writes since the backup.
  Letting the exclusion expire would serve old data whenever the new ring is briefly unreachable.
- **Cost.** A rehearsed restore is a replacement too. If one of its peers ever reaches the ring in use, that ring stops until all its peers are stopped and started again. No data is lost.
- **Open.** A returned host that reaches no informed peer is like one in an ordinary outage, and can serve old data; it tries one `--join` address in each gossip round.
  So can one of 0.4.0, or one whose ring is missing from the `ring.json` of the directory that ran `bootstrap`. See [8.141](bug-8.141-revocation-via-replaced-ring.md).
- **Tests.** `test_emptied_voters_do_not_elect_a_peer_of_the_replaced_ring`, whose case without contact is expected to fail, and `test_empty_peer_that_reached_the_replaced_ring_can_join_the_new_one`.
- **A second model tried** a mistaken replacement, also beside peers of 0.4.0, and found [8.206](bug-8.206-ringless-peer-keeps-replacement.md). A command that was refused or timed out stopped no ring.

**Since 0.6,** a group of 3 holds no automatic election, so the case without contact passes. A replaced ring that returns whole is a limit, which `test_replaced_ring_serves_its_old_data_until_its_first_contact_with_the_new_one` shows.
