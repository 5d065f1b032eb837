# `revoke --publisher` claimed that a peer of 0.4.0 enforced it

**Found by** a model testing the fixes of trust.

**Symptom.** In a mixed ring, the administrator revoked an institution's publisher with `--force`. The command exited with 0, and the token still wrote through the peer of 0.4.0.

**Cause.** That release enforces only token ids, and the directory had none for the publisher.

**Fix.** With such a peer in the ring, the command delivers the list and then fails, naming the ways that work. If the directory has some of the tokens, it says that those peers refuse only these.

**Cost and limits.** A peer of 0.4.0 cannot refuse a token whose id is unknown.

**Test.** `tests/integration/test_incomplete_trust_changes.py`.

**Retested.** With three upgraded peers and two of 0.4.0, the messages for a copy of the administrator's and of an institution's directory matched what each peer enforced.
