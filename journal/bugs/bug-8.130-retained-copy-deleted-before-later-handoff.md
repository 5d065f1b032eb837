# 8.130: a retained copy was deleted while some of its keys had no owner

- **Found by** a model reviewing the write barrier of 1.6, which caused it. Shown only in the simulator, with small appends.
- **Symptom.** A member missed two handoffs. At its return, the first target was down and the second was lost. Once the first answered again, the member deleted the last copy of the second's keys.
- **Cause.** The barrier saves the copy at the first write that drops keys, and recorded only the keys dropped so far. Their owners alone decided on the deletion.
- **Fix.** The copy is kept until all its keys have live owners, those of the member's own group included.
- **Cost.** The copy also stays while the member's own group cannot commit.
- **Test.** `test_a_copy_is_kept_for_a_handoff_that_arrives_after_it_is_saved`.
- **Retest.** On real processes, a member missed two splits, and one target returned later. The copy stayed until `recover` had restored the other: 3,000 of 3,000 rows. The member dropped both ranges in one write, unlike in the bug.
  In a second run, its log showed that the copy was saved for the first split alone. It then lost more keys to a second split, whose owner was destroyed. The copy outlasted the first target's return by 50 s, and `recover` restored 3,000 of 3,000 rows.
