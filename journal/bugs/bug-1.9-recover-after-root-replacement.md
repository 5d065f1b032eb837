# `recover` on a peer that missed a root replacement

**Found by** a model testing the trust commands on real processes.

**Symptom.** One of 5 peers was stopped during `replace-root --finish --force`. After its restart, `status` listed no refused link
and suggested `recover`, which succeeded. Once the peer had new credentials, its fence reverted the healthy range from 1,000 descriptors to 100.

**Cause.** Only OpenSSL's two date errors counted as a refused link. A certificate under an unknown root looked like a peer that is down.

**Fix.** Every failed verification of a certificate is a refused link, so `recover` refuses, and `status` and the metric name it.

**Cost.** If a TLS server of another exchange takes over a lost peer's address, `recover` refuses until that peer is revoked.

**Test.** `test_certificate_of_another_authority_is_refused` in `tests/unit/transport/test_tls.py`.
