# Proving that no proxy resent a write

## Problem

A refusal covers one copy of a request. Release 0.5.0 took a request for the only copy if `Connection` arrived intact and neither side
saw a proxy's header. A proxy that resent a write and changed no header defeated that ([8.70](bugs/bug-8.70-forwarded-connection-header.md)).
That entry argued that both runs exchange the same bytes. They do, but not on the same connection.

## Options

| Option | Result |
|---|---|
| Trust no refusal, and always cancel | Tried for 0.5.0: a revoked token or an outage gives `OutcomeUnknownError` even without a proxy. |
| The peer issues a nonce, and executes only a request that echoes it | The first request of a connection has none, and a command often sends only that one. Behind a proxy that pools connections, a successful write would take more round trips. |
| The peer echoes the client's socket address | Exact without address translation, but most remote clients are behind one. |
| **The peer sends a hash of the TLS handshake, or else of both socket addresses** | No round trip, and it holds from the first request. HTTPS survives address translation and tunnels. A peer takes a token over plain HTTP only from its own host or a declared proxy. |

Only the first and the last were built. The header is sent only with a response other than 200, outside the cache of formatted headers.
Computing an id takes 3.1 µs (3.1 to 3.4, 3 runs); the peer does it once for each connection.

`tls-unique` is not standardized for TLS 1.3, whose replacement Python does not expose. Python and Node.js both return the `Finished`
message there too, and the tests check that they agree with the peer, Node.js also in a resumed session. Without a value, the
addresses are used. The id defends against a proxy's honest retry, not against an attacker, who could forge the refusal anyway.

With a relay that sends the request twice and changes no byte, 6 of the 14 new cases fail on 0.5.0, and none now.
The earlier expected failure called the client's transport twice. No proxy can do that, so it was replaced by the relay.

## Cost and limits

- Peers no longer send `Topicring-Direct`, and clients ignore it. Between a client and a peer of different releases, a revoked token
  gave `OutcomeUnknownError` instead of `UnauthenticatedError`, in both directions, on real processes. Successful writes and invalid ones were unchanged.
  Keeping the header would have kept the bug for old clients.
- Plain HTTP through a tunnel or a mapped port counts as proxied.
- Over plain HTTP, a proxy in another network namespace could by chance have the client's addresses and ephemeral port. A second header has since closed that ([10.58](bugs/bug-10.58-connection-id-across-namespaces.md)).
- Refusals that every copy gets, such as an invalid vector, stay final without the id (`client/refusals.py`).

Tests: `tests/unit/client/test_resent_requests.py`, `tests/integration/test_portal_example.py`.
