# A full range refused real deletions

**Found by** a model testing the fixes.

**Symptom.** 1,040 of 12,000 deletions by source got 507, and so did the repeat of an applied batch.

**Cause.** The [allowance for absent ids](bug-4.5-deletions-fill-reserve.md) also counted guard keys and repeats.

**Fix.** Each deleted descriptor refunds two ids. A repeat is only paced, since it grows just the log. A publisher that has used little is not refused for what others used.

**Cost and limits.** A full range takes 20,000 repeated ids a second.

**Test.** `tests/simulation/test_record_limits.py`.

**With several ranges**, the refund went to the range of the descriptor, but the guard key to any range. A full range that had none of the publisher's descriptors
still answered 507. It now answers `overloaded`, which is retried, so such deletions slow down to the allowance: about 90 a second in that range.
