# 9.1: a confirmed election of 3 voters drops applied entries

`python -m tests.simulation --seeds 811176 --log` ends with "a recovery dropped applied entries, although only ['p1'] lost data".

The ring has 3 peers. p1 is wiped, cloned and restarted on old backups several times, and the others reboot. The simulated operator then confirms all three
disks, and the election that follows lacks entries that a member had applied.

It is not diagnosed. If p1's last directory was a restored one, the confirmation was false, and this is the documented limit; the simulator's operator should then
not confirm p1. Even so, an older log would have won while a newer one was in reach, which the plan of an election excludes but the election itself does not.
Whether the dropped entries included an acknowledged write is not known.
