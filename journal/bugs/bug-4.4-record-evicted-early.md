# A key from a fast clock halved the retention

**Found by** a model testing replication.

**Symptom.** A repeat after 65 s got `request_expired`, because another publisher had used a key 58 s ahead.

**Cause.** A write evicted the records that were 120 s older than its own key.

**Fix.** The leader puts the eviction time in the entry: 120 s before the voters' median time, or before the key's if that is earlier. With the voters' time alone, fast voters would evict current records, and a retried batch would no longer share the entry in flight.

**Cost and limits.** A new log command, used once all members have protocol version 5.

**Open.** Until then the old rule applies, because a member of 0.4.0 must evict the same records. An expected failure shows it.

**Test.** `tests/simulation/test_record_limits.py`: `test_key_from_a_fast_clock_does_not_shorten_the_retention`.
