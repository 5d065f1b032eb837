# 10.152: a departure that started before the quarantine passed the check of 10.141

**Found by** an independent tester's script, on real processes.

**How it showed.** A given-up host returned with fewer `--workers`, or ran `leave` before its first contact. The peer quarantined a copy with lost writes and left, and `--restore` found nothing.

**Cause.** The check ran once, while the copy was still the stored replica.

**Fix.** The state `Left` needs a check at the present `QuarantineStore.added_count`. A refusal ends the request, and the peer joins again. The quarantine of a corrupt replica now raises that count too; the monitor could miss it before.

**Test.** `test_departure_is_refused_if_it_quarantines_a_copy_with_lost_writes`.
