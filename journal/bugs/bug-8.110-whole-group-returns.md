# 8.110: A whole group that resumed gave stale answers before it asked any other peer

- **Found by** a model testing the check of returning majorities.
- **Symptom.** All 5 voters of one of 2 ranges were frozen during `recover --allow-empty`. As they resumed, with a working network, they reported acknowledged descriptors as absent.
- **Cause.** The check ended with the replies of all voters, which arrive first. None of them had taken part in the recovery. `formal/fences.pml` assumes that one has.
- **Fix.** Such a member then exchanges fences with 8 other peers, on other hosts if possible, for up to 2 s. An unlimited wait would keep a group down whenever the others are.
- **Cost.** If no informed peer answers and one of those 8 is down, a group serves 2 s later.
- **Test.** `test_a_whole_group_that_returns_asks_other_peers_before_it_answers`.
