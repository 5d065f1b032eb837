# 8.215: `recover --keep A --keep B` discarded the copy that A was listed for

- **Found by** a model testing the fix of 8.202, by reading the code, and then on real processes. Never released.
- **Symptom.** One range listed A or B, and another listed C or B. A's copy was in quarantine, because its recovery's founder was lost.
  `--keep A --keep B` restored B's copy of both ranges: 0 of 20 rows of A's side remained. If A's copy is its present one, the same command is refused.
- **Cause.** The fix of 8.202 compared a listed copy only with the same peer's present group. The present group of any other kept peer still took precedence.
- **Fix.** Both kinds of match count alike, so two matches leave the range undecided. A single name chooses as before.
  On real processes, the command is now refused, and `--keep A --keep C` restores 20 of 20 rows.
- **Rejected.** Giving the listed copy precedence: its peer may have been named for another range.
- **Cost.** More pairs of names get the refusal that is the open part of [8.202](bug-8.202-keep-restores-other-copy.md).
- **Test.** `test_present_group_of_one_kept_peer_does_not_outrank_the_copy_of_another`.
