# 10.478: reads on full links recover slowly (open)

- **Found by** [the overload matrix](../overload-matrix.md): `link --kinds query filtered_query large_query query_batch`.
- **Symptom.** Answers of 360 KB, which take 0.3 s of a link, still took about 1 s 18 s after the burst. Small queries recovered in 12 to 14 s, and most of the burst's calls ended as `unavailable`, waiting for a connection, instead of with 429. One run before the later changes of [10.470](bug-10.470-handshakes-sustain-overload.md) recovered in 4 s, so those may have made this worse. In one overload of batches, the leader handed over for `slow_uplink` despite [10.474](bug-10.474-reads-cause-handover.md).
- **Cause.** Not diagnosed. A client avoids a URL for 30 s after a 429, so after a general overload several clients can stay on one peer's link.
- **Test.** None but the benchmark.
