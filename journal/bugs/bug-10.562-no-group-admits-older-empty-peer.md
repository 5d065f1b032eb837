# 10.562: no group admits an older peer that returns with an empty disk (open)

- **Found by** a model reading the known issues of 0.6, and reproduced in the simulator.
- **Symptom.** The last peer of the previous release loses its disk, and stays away for over 15 s. Its group merges, and the peer then exits with "upgrade topicring". No data is lost.
- **Cause.** The merged group has the new protocol version, and a group's version never falls.
- **Not tried.** No fix. The operator upgrades the peer.
- **Test.** `test_last_older_peer_rejoins_with_an_empty_disk` passes after an absence of 5 s, and is expected to fail after 60 s.
