# 8.164: a restarted group gave empty landmarks

- **Found by** a model testing the fix of [8.102](bug-8.102-landmarks-from-unreplayed-log.md).
- **Symptom.** After a kill and restart of a whole group, or of all peers, 40 to 50% of a peer's queries needed 2 rounds, for as long as we measured: 8 and 12 s. The answers were right.
- **Cause.** A member counts as current before it has applied its log. It built landmarks from its snapshot's rows, and both caches kept them for 15 s.
- **Fix.** It also refuses the call until it has applied an entry of the current term. On real peers, second rounds then ended 1 and 4 s after readiness (one run each).
- **Cost.** A fetch during an election is repeated at the next check.
- **Test.** `test_landmarks_are_complete_soon_after_a_restart_of_all_peers`.
- **A second model tried** a power cut, an orderly restart of all peers, an election in the other range, and an empty disk. Second rounds ended 0.5, 1.3, 0 and 5.5 s after readiness (one run each).
