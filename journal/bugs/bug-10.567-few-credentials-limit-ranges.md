# 10.567: few credentials limit the ranges and their voters (open)

- **Found by** the design of [workers](../workers.md).
- **Symptom.** With under 5 credentials there is one range. After the loss of a host with many workers, merges wait 10 minutes, and with 4 hosts ranges stay at 4 voters.
- **Cause.** It is deliberate. A credential has one voter in a group, because its workers fail together, and a reboot of their host must not merge ranges.
- **Tests.** None is expected to fail. `test_ring_has_as_many_ranges_as_its_credentials_allow` and `test_reboot_of_a_host_merges_no_range` require this behaviour.
