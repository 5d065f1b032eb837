# A starved voter that won an election stalled writes

**Found by** a model reading the journal. In the simulator, a winner with 0.2% of a core stalled writes for 16 to 18 s in 16 of 20 runs.

**Cause.** Its heartbeats prevented an election, and the check for an unresponsive leader began only after its first commit.

**Fix.** That check also runs from the election until the first commit. All 20 runs then stall for under 7 s.

**Wrong guesses.** One voter that was starved beforehand caused no stall over 7.2 s in 20 runs, and did not win even as the only candidate. With two
of them and a dead leader, every majority needs a starved voter, and stalls of 30 s and more were seen. No handover can end those.

**Test.** `tests/simulation/test_starved_candidates.py`.
