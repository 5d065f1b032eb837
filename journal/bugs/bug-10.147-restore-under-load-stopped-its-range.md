# 10.147: `recover --restore` under load could stop the serving group and then refuse

- **Found by** a simulated test, after an unrelated change had shifted its timing.
- **Symptom.** "A replaced group changed its leader or range", although neither had changed. The range was down until a second run.
- **Cause.** The fence reached the leader between an append and its first reply. The leader dropped that unwitnessed entry, and its followers then had a longer log.
- **Fix.** The leader reports the position that it dropped, and followers may reach it.
- **Rejected.** Comparing only terms: followers can commit without the leader's disk, so a restarted leader may lack acknowledged entries. It has forgotten the dropped position, so that case still refuses.
- **Tests.** `tests/unit/recovery/test_restoration.py`, and seed 1 of `test_the_other_keys_of_the_replaced_group_keep_their_writes_under_load`.
