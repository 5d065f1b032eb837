# 10.180: the simulator queried a gateway whose seeds had all moved

**Found** by seed 1100145 on 3c6c762e, and by seed 526 with `--peers 4 --rows 30 --rate 2 --fault-gap 1` on 4518b5f7.

**Symptom.** After convergence, a query through a gateway failed for 60 s.

**Cause.** A fault of the simulator, which is older than this release. In both runs, every seed of the gateway had moved to another port, and so had every
member in its map that its proxy allowed. No peer can dial a gateway, so it had no way to learn an address. It was not ready, and said
"no peer is reachable". The simulated operator replaces such seeds in `check_gateways`, before the final `check_service`. The fault
`second_group` calls `check_service` too, earlier, and lacked that step. The first guess, the gateways' new probes, was wrong.

**Fix.** `second_group` also calls `check_gateways` first. No check was removed, and each gateway is now checked once more. Both seeds pass on their commits with that line.

**Test.** `test_gateway_gets_new_seeds_before_the_service_check_of_second_group` in `tests/simulation/test_seeds.py`.
