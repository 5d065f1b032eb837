# 8.94: a short outage during an upgrade ended all 0.4.0 peers

- **Found by** a model testing rolling upgrades on real processes.
- **Symptom.** 2 voters of the last 0.4.0 group were down for 40 s. Their range merged into an upgraded group, and all 5 peers exited with "upgrade topicring".
- **Cause.** [The rule against such merges](bug-8.15-balancer-ignores-versions.md) exempted a group with only 3 live members.
- **Fix.** The exemption is gone: no merge leaves a running peer without a group that admits it.
- **Cost.** That group stays at 3 live voters until the others return, a peer joins, or its running members upgrade. A third failure in that time stops its range.
- **Limit.** Absent members do not count, since they may be lost. If all running members have upgraded, the range merges, and a returning older peer must upgrade.
- **Test.** `test_last_older_group_keeps_its_range_while_2_voters_are_down`.
