# 2.4: a late first copy of a deletion by source deleted newer registrations

- **Found by** a model that read the journal.
- **Symptom.** A request that a proxy held, or whose first attempt got 503, listed and deleted what was registered since.
- **Cause.** Nothing had recorded the request, so it looked new.
- **Fix.** With an `Idempotency-Key`, it spares each descriptor whose registration has a later key. That first covered only a range's last 16,384 written rows; [2.5](bug-2.5-write-after-deadline.md) removed the limit. The clients and the portal example also cancel the key.
- **Remainder.** If the later registration's key comes from a slower clock, the peers see exactly the messages of a deletion that was issued after it, and must obey. Only a cancellation tells the two apart.
  No rule on the peers can fix that: one that refuses this deletion refuses every deletion that follows a registration. Asking the client whether it still waits would, but makes each write two requests, which no 0.4.0 program sends.
- **Cost.** A client whose clock is behind another writer's gets 207 for that writer's descriptors, for as long as the clocks differ.
- **Tests.** `tests/simulation/test_overlapping_updates.py`. An expected failure there shows the remainder.

**Closed as semantics.** A write that never completed is concurrent with later ones. `test_late_first_copy_deletes_a_registration_from_a_slow_clock_unless_cancelled` shows the effect and its remedy.
