# 8.133: a retained copy kept a survivor from rejoining

- **Found by** a model rerunning the case of 5.10. A regression of 1.6's fix, never released.
- **Symptom.** After `recover` on small disks, the group stayed at 2 voters and refused writes, beside 2 survivors without room.
- **Cause.** Those survivors were removed for lack of space just as they installed the snapshot. Their group could not commit on 3 disks, so each
  retained that copy. It used the room for a rejoin, and the cleaner never deleted a retained copy.
- **Fix.** The cleaner treats a retained copy like any other if its group's confirmed leader still owns all of its keys. It still needs 2 better copies.
- **Cost.** None measured. The needless removal remains, and delays the rejoin.
- **Test.** `test_retained_copy_yields_to_its_own_group` in `tests/unit/recovery/test_quarantine.py`.
