# 10.165: most peers' `status` omitted an older peer without a group

- **Found by** a model testing upgrades, as part of bug 8.212.
- **Symptom.** Only peers with a link to it listed it as not upgraded. None listed a peer that ran with `--gateway`.
- **Cause.** The versions came from range records and from links to listening peers.
- **Fix.** They also come from the roster, which has had every gateway since 0.6.0. A stopped one stays listed until its monitor reports it, for up to 35 s.
- **Test.** `tests/simulation/test_unlisted_older_peers.py`.
