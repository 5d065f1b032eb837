# 8.75: one client's batches made replicas refuse all others

- **Found by** a model testing one client against others.
- **Symptom.** Beside 200 small batches of costly filters, 32 of another client's 39 batches got `overloaded`, through other peers.
- **Cause.** A replica gave its 32 views and its worker thread to whichever request came first. It did not know the client.
- **Fix.** A request carries a hash of its client. A client gets a view only while it holds under four times the free ones, and clients take turns in the thread. The same run then answered 40 of 40.
  A limit at the entry peer was rejected: it cannot tell a cheap filter from a costly one, and one client can use many peers.
- **Cost.** A client alone gets 26 views. One request field in protocol version 5.
- **Beside 0.4.0.** All requests from such peers first counted as one client, so a heavy client still refused those of other old peers. Each calling peer now counts as one.
- **Open.** Clients of the same 0.4.0 entry peer or relay share its views: its requests carry nothing that tells them apart, so only its upgrade can fix that. A 0.4.0 replica has no shares at all. An expected failure shows the first.
- **Test.** `tests/simulation/test_view_shares.py`.

**Retested by another model.** While 60 threads sent costly batches through one peer of 0.4.0, all 2,831 batches through another got the expected answer.
