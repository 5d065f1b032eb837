# Revoked peers forgot it at a restart

**Found by** a model testing trust.

**Symptom.** Three revoked voters restarted while the others were unreachable, elected a leader, and acknowledged a write that the exchange never had.

**Cause.** Links to a revoked peer close before gossip could bring it the list, so it learns only from a hello, which set a flag in memory.

**Fix.** The flag is part of the stored gossip state, which loads before the peer listens.

**Cost and limits.** A peer that no informed peer has reached cannot know.

**Test.** `tests/simulation/test_stored_gossip.py`.
