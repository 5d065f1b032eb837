# 8.122: a link closed as idle during a long call

- **Found by** a model testing recovery in the simulator.
- **Symptom.** A call on an unpinned link failed after about 2 minutes with "the link was idle". A takeover with imports may take 30 minutes, so `recover` would report an unknown outcome.
- **Cause.** The callee counts only its own calls as pending. It sent `FINISH` after 60 s, and closed the link when the caller had not done so after another 60 s.
- **Fix.** It pings a finishing link instead, and repeats `FINISH`. A running caller closes the link when its last call ends, and each call has a timeout. A failed one does not answer the ping.
- **Cost.** One ping a minute during such a call. A callee of release 0.4.0 still closes the link.
- **Tests.** `test_call_may_last_longer_than_the_idle_timeout` and `test_finishing_link_closes_after_the_caller_loses_power`.
- **Retested.** Between three processes over TLS, overlapping calls of up to 200 s in both directions, on bulk links too and from a repeatedly paused caller, all returned.
