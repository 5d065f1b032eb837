# 8.131: a newer quarantined copy hid a retained one

- **Found by** a model reviewing the code.
- **Symptom.** A member retained a copy for a lost group. Before any `recover`, it missed another handoff, whose target was lost too, and retained a second copy. The recovery restarted the first group's keys empty, and the member then deleted that copy, because its keys had a live owner.
- **Cause.** A survey reply had room for one quarantined copy. The deletion asked only whether the keys had an owner, not whether that owner had the copy's writes.
- **Fix.** A reply lists every readable copy, and [one rule](../deleting-quarantined-copies.md) decides each deletion.
- **Cost.** A recovery replays every distinct quarantined copy in the ring. A peer that returns with any of them during its 22 s makes the command fail once.
- **Tests.** `test_a_newer_retained_copy_does_not_hide_an_older_one`, `test_a_copy_that_returns_after_its_keys_restarted_empty_is_kept`.
- **On real processes,** a peer retained 2 copies in 2 absences and kept them through a power cut. `recover` restored all 3,000 rows from both, and they were then deleted.
