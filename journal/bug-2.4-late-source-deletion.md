# 2.4: a late first copy of a deletion by source deleted newer registrations

- **Found by** a model that read the journal.
- **Symptom.** A request that a proxy held, or whose first attempt got 503, listed and deleted what was registered since.
- **Cause.** Nothing had recorded the request, so it looked new.
- **Fix.** With an `Idempotency-Key`, it spares each descriptor whose registration has a later key, among the range's last 16,384 written rows. The clients and the portal example also cancel the key.
- **Remainder.** If the later registration's key comes from a slower clock, the peers see exactly the messages of a deletion that was issued after it, and must obey. Only a cancellation tells the two apart.
- **Cost.** A client whose clock is behind another writer's gets 207 for that writer's descriptors, for as long as the clocks differ.
- **Tests.** `tests/simulation/test_overlapping_updates.py`.
