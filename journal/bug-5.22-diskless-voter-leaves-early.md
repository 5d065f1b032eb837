# A diskless, cut-off voter can leave too early (open)

**Found by** a model reading the journal, and now shown in the simulator. A peer becomes a voter during a partition, loses its disk, and starts on the
other side. No record there lists it, so `leave` succeeds.

**Effect.** That of a dead voter. Its group replaces it, unless the majority loses power first. Then the range needs `recover`. Nothing is lost.

**Why it is open.** The peer cannot tell that range from any other unreachable one. Requiring an answer from every group would let one dead range
block every `leave`, which is bug 5.14. Requiring it only of peers that started on an empty directory covers every peer that has never restarted, and
is forgotten at a restart. Neither was built.

**Test.** `tests/simulation/test_required_waits.py`, expected to fail.
