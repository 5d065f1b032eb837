# 8.133: a retained copy kept a survivor from rejoining

- **Found by** a model rerunning the case of 5.10. A regression of 1.6's fix, never released.
- **Symptom.** After `recover` on small disks, the group stayed at 2 voters and refused writes, beside 2 survivors without room.
- **Cause.** Those survivors were removed for lack of space just as they installed the snapshot. Their group could not commit on 3 disks, so each
  retained that copy. It used the room for a rejoin, and the cleaner never deleted a retained copy.
- **Fix.** The cleaner treats a retained copy like any other if its group's confirmed leader still owns all of its keys. It still needs 2 better copies.
- **Second fix.** The survivors had asked for that removal themselves, 5 s after a download found too little space, although they had freed it since.
  A member that started with a quarantined copy now waits up to 30 s before it asks. In one run each of 5.10's case, the group had 3 voters 8 s after the takeover instead of 47 s.
  [One rule](../deleting-quarantined-copies.md) has replaced the first fix.
- **Failed first.** Looking for a quarantined copy only once the shortage was reported. That report comes 5 s late, when the copy is already gone.
- **Cost.** A peer with a quarantined copy keeps a learner's slot for 30 s in a group that it cannot fit.
- **Tests.** `test_retained_copy_yields_to_its_own_group`, `test_survivors_stay_in_their_new_group_while_they_free_space`.
