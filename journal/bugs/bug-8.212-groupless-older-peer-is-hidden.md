# 8.212: a 0.4.0 peer without a group wrote after the upgrade, and `status` omitted it

The writes are fixed. The omission was fixed as [10.165](bug-10.165-older-gateway-omitted.md).

- **Found by** a model testing upgrades on 7 real peers.
- **Symptom.** A 0.4.0 peer fitted no range (`--max-disk 16M`), and the 6 members were upgraded. `status` said "protocol 5 on 6 peers", and `revoke --publisher` succeeded.
  Through that peer, the revoked token still wrote, and two overlapping updates left a source empty in 20 of 20 trials.
- **Cause.** Such a peer asks no group for admission, so nothing refused it. `status` and `revoke` read only the range records, which do not list it.
- **Fix.** Once every record has version 5, replicas and relays refuse its writes ([8.204](bug-8.204-rolled-back-member-keeps-running.md)).
  `revoke` tests the same condition, so it needs no survey of links: a read needs no token.
  `/v1/ring`, `status` and `ring_peers` also count each linked peer that is older than its record or, without a record, than the newest member.
- **Measured** on the same 7 peers. A write through the 0.4.0 peer got 200 before each of the 6 upgrades. After the last, it got 503 with "upgrade topicring", and stored nothing.
  Queries through it still got 200. Once it was upgraded too, valid tokens got 200 and the revoked one 401 at every peer.
- **Cost.** That peer retries a refused write until its timeout, so the 503 is slow.
- **Failed attempt.** Counting linked peers was meant to make every `status` name it. But a peer without a group gossips only over the links that it has.
  Before its first write, 1 of 6 real members named it in both runs, and 1 of 15 simulated ones.
  Naming it everywhere needs gossip of entries that expire, which neither the range records nor the grow-only sets provide. That was not built.
- **Test.** `tests/simulation/test_unlisted_older_peers.py`.
- **Attempt to break it.** A model testing upgrades paused a starting 0.4.0 peer while 14 members of 2 ranges finished. Its writes then got 503, it exited with the reason, and it joined after its upgrade.
  A stopped 0.4.0 member that returned within 10 minutes rejoined and wrote. One that returned later exited. No acknowledged write was lost.
  `status` omits an absent member, as documented, so it counted only version 5 while that member kept its group at version 4, for 625 s.
