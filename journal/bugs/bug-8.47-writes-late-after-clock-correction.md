# 8.47: A leader refused its own writes after a wall clock had been corrected

**Found by** a model running 600 new simulator seeds. Only seed 100593 failed.

**How it showed.** 45 s after all wall clocks were right again, each write to one range through that range's leader
was still refused with "the write reached the leader after its deadline". Nothing was lost or answered wrongly.

**Cause.** An entry peer remembers the offset of a range whose last reply showed a slow clock; a step of its own clock
during a write has the same effect. A `DeadlinePassed` reply gives a new offset, which replaces the remembered one
for that write. But 0.0 also meant "no new offset", and a leader that is its own entry peer measures exactly 0.0
if its clock does not advance between two readings. Every retry then used the old offset, which only a successful write removes.

That always holds in the simulator. A real peer needs a stopped or coarse wall clock; it was not tried on real peers.

**Fix.** None means that no offset was measured. It costs nothing.

**Misleading evidence.** The failure named `empty_clone`, the isolated fault that happened to be running.

**Test.** `test_leader_writes_after_its_clock_has_stepped_during_a_write` in `tests/simulation/test_late_writes.py`.
