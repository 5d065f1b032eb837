# 8.159: the first upgraded peer never rejoined a group whose voters had changed

- **Found by** a model testing the second fix of 8.115, which caused it.
- **Symptom.** 2 of its 4 fellow voters left while it was stopped. It then ignored a healthy group of 0.4.0, and was still unready after 160 s. `status` advised `recover`.
- **Cause.** It follows 0.4.0 once a majority of voters of that release has answered it. It counted only the voters in its own log, which only the ignored leader could update.
- **Fix.** A majority of the voters in a later gossiped record of its group counts too. It serves without this peer, like a majority of the earlier voters.
  On real peers, the peer was ready at once, both after a quick restart and after 80 s, in which it had been replaced.
- **Test.** `test_the_first_upgraded_voter_follows_older_voters_that_joined_in_its_absence`.
- **A second model tried** a pause while 3 fellow voters left, a split in its absence, and a return after a `recover` by 0.4.0. The peer rejoined each time, with no wrong answer.
