# 8.63: a returning leader admitted a publisher's quota again

- **Found by** a model testing trust.
- **Symptom.** After two elections, a publisher stored 20,000 descriptors with a quota of 10,000.
- **Cause.** A leader trusted its count for an hour, although another leader had taken the charges in between.
- **Fix.** An account stores the group and term of its first keeper, and discards its count when they change. It checks at each charge, and after changes of the map, because another group can keep the account for a while.
- **Cost.** One count of each active publisher after an election of the same leader, too.
- **Test.** `test_returning_keeper_counts_again` in `tests/simulation/test_quotas.py`.
