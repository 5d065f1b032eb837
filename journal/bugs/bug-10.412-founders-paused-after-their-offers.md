# 10.412: no ring forms if most founders are paused just after their offers (open)

- **Found by** a lead of paused founders that stayed `joining`, and reproduced in the simulator. No data exists yet.
- **Symptom.** `bootstrap` fails with "withdrew its offer". If some founders have stored the group, the others stay `joining`, and a repeated command is refused. The command names the remedy: restart the founders on empty directories.
- **Cause.** An offer lasts 20 s. A majority of the voters must be paused for that long from the moment between the last offer and the request to store the group; in 96 runs whose pause began 2 to 300 ms after that request, the ring formed.
  The founders that stored it then see 3 voters without a copy, as after 3 lost disks.
- **Not built.** Accepting an expired offer. The expiry is what lets a repeated command conclude from empty founders that the first attempt can no longer form a ring.
- **Test.** `test_ring_forms_although_founders_are_paused_after_their_offers`, whose case with 3 is expected to fail.
