# 8.195: `recover` never restored a quarantined copy that had an unfinished handoff

- **Found by** a model testing recovery on real processes. Never released: 0.4.0 uses no quarantined copies.
- **Symptom.** A group lost its majority during a handoff, and then the peer on which `recover` had founded its successor. Each later `recover` failed with "has begun another handoff", although 4 running peers had all rows in quarantine.
- **Cause.** A takeover ends a handoff only if one of its groups is listed as dead. That list comes from members and range records, which no longer named the copy's group.
- **Fix.** A peer that founds a group on a quarantined copy ends that copy's handoff in any case. The copy takes no part in it, and the plan assigns only keys that no live group owns.
- **Rejected.** Listing the copy's group as dead: a retained copy may be of a live group, which would then be fenced.
- **Cost.** None.
- **Test.** `tests/simulation/test_recovery_quarantined_handoffs.py`, for each phase of both sides.
- **A second model** repeated the case on real processes: the second `recover` restored all rows.
