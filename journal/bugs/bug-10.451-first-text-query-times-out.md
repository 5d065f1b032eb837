# 10.451: the clients gave up before a peer had loaded its encoder

- **Found by** an audit of the manual's promises.
- **Symptom.** A peer's first text query may take 60 s. The Python clients and the commands failed after 8 s.
- **Cause.** The peer waits longer only for a request without `timeout_ms`, which the clients always send.
- **Fix.** The refusal has the reason `encoder_loading`, which extends a call's default timeout by 60 s. An explicit timeout stands.
- **Test.** `test_default_timeout_includes_the_load_of_a_peers_encoder`.
