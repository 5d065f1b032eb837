# 8.113: an old watermark of 0.3.0 made an outdated directory trusted

- **Found by** a model testing the fix of 5.20, which caused it.
- **Symptom.** 5 peers of 0.3.0 were upgraded on copies of their directories, and took 50 writes. Restarted on the originals without a reboot, they served a listing without those writes. 0.4.0 stayed unavailable.
- **Cause.** The watermark of 0.3.0 is named after the directory, so a start on the copy did not delete it, and it took precedence over the peer's own.
- **Fix.** It is ignored if the peer's own watermark was modified later.
- **Cost and limits.** The comparison uses modification times, which a backward step of the clock between the two writes can reverse. An expected failure shows that remainder; no fix was tried.
- **Test.** `test_legacy_watermark_counts_only_if_it_is_the_newer_one`.
- **Tried again** by another model, on real peers: 3 peers of 0.3.0 were upgraded on copies and killed. They stayed unavailable through two starts on the originals, and listed every write once one ran on its copy.
