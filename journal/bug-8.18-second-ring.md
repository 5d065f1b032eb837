# 8.18: a later `bootstrap` founded a second ring of a running exchange

- **Found by** a model testing the operator's tools.
- **Symptom.** An institution bootstrapped 3 new peers while their `--join` peer was down. Complete listings then had 100 and 10 of 110 rows.
- **Cause.** The only check was that the named peers knew no ring.
- **Fix.** Only the administrator can found a ring; the command and the peers both check that. Every `--join` address of a founder must answer, and know no ring.
  Recording the ring in the exchange directory was rejected: a restore founds a new ring from the same directory, and a copy of it would lack the record.
- **Cost.** A founder's `--join` peers must be running during `bootstrap`.
- **Test.** `tests/simulation/test_founding.py`.

**Failed fix.** Refusing every silent seed also refused a first bootstrap whose founders list each other and a peer that starts later. A silent seed is now accepted if a founder has `--join` to another founder, so such founders can still found a second ring while their seeds in the first are down.
