# 8.161: an expired certificate was blamed on another exchange

- **Found by** a model testing the operator's tools.
- **Symptom.** `renew` or `revoke` through a peer with an expired certificate advised a new admission file, which does not help. So did either command on a host whose clock was 2 days behind.
- **Cause.** Every error that mentioned a certificate got the advice for an untrusted root.
- **Fix.** An expired peer certificate gets the advice to issue it again. Any other invalid date gets the advice to synchronize the clocks.
- **Test.** `test_command_via_an_expired_peer_advises_new_credentials` in `tests/integration/test_refusals.py`.
- **Retest.** `revoke` gave the right advice for an expired peer and for a clock 2 days behind.
