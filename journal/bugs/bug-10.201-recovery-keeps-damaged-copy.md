# 10.201: `recover` founded a group from a damaged copy

- **Found by** an independent tester's script: 3 of 5 voters lost, and one flipped bit on a fourth.
- **Symptom.** `recover` exited with 0. No peer could copy the damaged file, so the range never took a write, and the intact copy was quarantined.
- **Cause.** A survey opened only the hot parts of a running member's files. Ties were broken by name, also if one copy had lost deduplication records.
- **Fix.** An inspection verifies the files, and the least damaged of equal logs is chosen. Before a copy founds a group or is exported, its unreadable rows are fetched by key and digest from every other copy, and its damaged segments are rewritten.
  Rows that no copy has are deleted, and logged by id. The plan states the number, and a grant must cover it. That number includes the logged rows that a replay omits for lost records, which were only logged before.
- **Rejected.** Only preferring the intact copy: the longer log may be the damaged one. Refusing a damaged copy: the range would stay down for one block.
  Verifying only at the takeover: the administrator would grant a loss that the plan does not show.
- **Cost.** Each inspection of a running member reads its files once, as that of a quarantined copy always did. A peer of 0.6.0 reports no damage, and supplies no rows.
- **Quarantined copies** count likewise since bug 10.143.
- **Tests.** `tests/simulation/test_recovery_damaged_rows.py`.
