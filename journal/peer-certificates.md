# Peer certificates, tokens and revocation

## Problem

Every link between peers is mutual TLS, and each peer keeps a link to every range. With 1,000 peers and 100
ranges that is about 100,000 handshakes after a start, so their CPU cost matters.

## Handshake cost

Median CPU milliseconds for one mutual handshake, both sides together, over memory buffers in one process. All
options were interleaved, 100 handshakes each, on a shared 32-core machine. Timing the options one after another
had failed: the machine's speed varied by 60% between runs, more than most options differ.

| Certificate key | Key exchange | Other | Debian's OpenSSL 3.0.19 | OpenSSL 3.6.5 |
|---|---|---|---|---|
| P-256 | default | | 9.96 | 1.79 |
| Ed25519 | default | | 9.88 | 1.99 |
| RSA-2048 | default | | 10.44 | 2.19 |
| P-256 | default | two CAs | 9.09 | 1.51 |
| Ed25519 | default | two CAs | 9.17 | 1.61 |
| RSA-2048 | default | two CAs | 9.80 | 1.99 |
| P-256 | default | TLS 1.2 | 9.57 | 1.43 |
| P-256 | default | no verification (as a bound) | 8.92 | 1.37 |
| **P-256** | **P-256** | | **3.25** | **1.68** |

- The first guess was that OpenSSL 3.0 spends its time parsing certificates. It was wrong: neither the key type
  nor dropping verification changed much. Timing each flight showed 1.5 ms in the ClientHello, before any
  certificate. The cost was the default key exchange, X25519, which is slow in this build.
- The P-256 key exchange alone cut the start of 150 peers on 4 cores from 44.5 s to 30.9 s, and their CPU from
  117 s to 71 s (one run each). It gives up the post-quantum hybrid that newer OpenSSL versions choose; the
  traffic is a public index.
- With one CA, OpenSSL finds the issuer in the trust store and sends it after the peer's certificate. Separate
  CAs for the server and client roles prevent that, and save 0.3 to 0.9 ms. That needs two certificates for each
  peer, and was not built.
- Session tickets cost about 0.9 ms on OpenSSL 3.0 (10.76, 10.82, 10.93 against 10.07, 9.65, 10.03). Peers never
  resume a session, so they are off.

## Reasoned, not measured

- Certificates are valid from 1970. Wall clocks may be arbitrary, and a start date protects nothing here.
- Tokens and revocation lists are signed with a second key, and their audience names the kind of document. All
  fields of a revocation list have defaults, so without that audience a token would decode as an empty list.
- Peers are revoked by name instead of with an X.509 CRL. One document then covers peers and tokens, and it also
  closes links that are already open.
- The highest list number wins. An exchange directory restored from a backup could reach a higher number with
  fewer entries, and undo revocations. So `revoke` fetches the peer's list and merges it before it sends its own.
