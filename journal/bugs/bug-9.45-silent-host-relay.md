# A silent host made healthy ranges partial

**Found by** a ring of 5 institutions in 3 regions, with one host each. 8 s after one host was cut off, its neighbour's queries
with a timeout of 1 s were partial.

**Cause.** Some groups had their only member of that region on the silent host. A call to any other member took that partner as its
relay. The link looked healthy, because no call on it had timed out yet, and the choice of a relay ignored that the group had already
reported the member as unreachable. So every hedge went into the same silence.

**Fix.** A relay is skipped, while another path exists, if its group reports it, or if a peer on its host has sent nothing since a
hedged call. With that alone, a query at the moment of the cut still failed: its second round asked the silent partner again. So a member
whose hedged call is 250 ms old ranks last.

Suspecting the peer at the first hedge was rejected. Writes, polls and liveness probes read that flag, and under load most late
calls are answered a few milliseconds later.

**Test.** `tests/simulation/test_silent_host.py`.
