# 8.171: an empty peer adopts the id of a replaced ring

- **Found by** a model testing the operator's tools, as a lead. Another reproduced it on 5 real peers.
- **Symptom.** After `bootstrap --replace-ring`, one host returned with its old disk. An empty peer with `--join` to it stored the old ring's id.
  With `--join` corrected, it still stayed unready, and refused the new ring's peers.
  In another model's run, 4 of 4 empty peers whose `--join` named both rings adopted the old one.
- **Cause.** An empty peer takes the id of the first ring that it reaches.
- **Why it is open.** To that peer, the replaced ring looks like its own ring during an outage, where it must adopt the id to vote without a copy.
  Ring ids are random, so two of them do not show which is newer. Forgetting a stored id would let a wrong `--join` move a wiped voter out of a ring that needs its vote.
  A fix needs a signed record of replaced rings that peers exchange across rings, which is a new protocol.
  Preferring a seed whose ring has a leader would cover only peers that name both rings, and was not tried.
- **Changed.** The refusal printed both ids in decimal. It now prints them as `status` and `bootstrap` do.
- **Test.** `test_empty_peer_that_reached_the_replaced_ring_can_join_the_new_one`, expected to fail.
