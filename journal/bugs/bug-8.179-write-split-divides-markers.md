# 8.179: a split by writes could divide a publisher's source markers

- **Found by** a model testing the fix of [8.157](bug-8.157-late-registration-revives-source.md), from the code and in the simulator. It was not reproduced on real peers: it takes about 10 ranges and 100 deletions by source a second.
- **Symptom.** The cut of a write-hot range fell among one publisher's markers. Only the range at the start of their prefix is read, so the markers above the cut would have stopped no late registration.
- **Cause.** All of a publisher's markers go to one range. They made it write-hot, and were most of the sample whose median is the cut.
- **Fix.** A marker counts in neither the write rate nor the sample. Omitting it from the sample alone would split that range repeatedly, with no effect on its rate.
- **Cost.** The balancer does not see this load.
- **Test.** `test_split_by_writes_keeps_a_publishers_markers_together` in `tests/simulation/test_source_markers.py`.
- **Attempt to break it.** On 25 real peers with 5 ranges, 8,876 updates in 100 s all went to the markers' range. The ring cut that range twice, but not among the markers, and each of 300 late copies was refused.
