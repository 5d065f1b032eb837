# Peer certificates, tokens and revocation

## Problem

Every link between peers is mutual TLS, and each peer keeps a link to every range. With 1,000 peers and 100
ranges that is about 100,000 handshakes after a start, so their CPU cost matters.

## Key type

CPU milliseconds for one TLS 1.3 mutual handshake, both sides together, over memory buffers in one process.
Each cell is three interleaved runs of 80 handshakes on a shared 32-core machine.

| Key | CAs | OpenSSL 3.0.19 (Python 3.11) | OpenSSL 3.6.5 (Python 3.13) |
|---|---|---|---|
| **P-256** | **1** | 8.94, 6.16, 6.08 | 1.61, 1.58, 1.68 |
| Ed25519 | 1 | 7.82, 8.25, 5.91 | 1.84, 1.85, 1.86 |
| RSA-2048 | 1 | 7.26, 7.13, 6.96 | 2.61, 2.44, 2.48 |
| P-256 | 2 | 8.46, 6.00, 5.99 | 1.29, 1.38, 1.36 |
| Ed25519 | 2 | 5.82, 5.87, 5.44 | 1.47, 1.48, 1.46 |
| RSA-2048 | 2 | 6.03, 6.01, 9.68 | 2.52, 2.40, 2.57 |

An earlier set on OpenSSL 3.0 was slower throughout, but steadier: P-256 10.07, 9.65, 10.03; Ed25519 10.25,
9.73, 9.92; RSA-2048 10.94, 10.42, 10.77; P-256 with the default two session tickets 10.76, 10.82, 10.93.

- On OpenSSL 3.0, P-256 and Ed25519 differ by less than the noise. On 3.6, P-256 is 12% cheaper, so it was
  chosen. The OpenSSL version matters far more than the key type: nearly a factor of 4.
- Session tickets cost about 8%, and peers never resume a session, so they are off.
- With one CA, OpenSSL finds the issuer in the trust store and sends it after the peer's certificate. Separate
  CAs for the server and client roles prevent that. The guess was that halving the certificates to parse would
  save 40% on OpenSSL 3.0. It saved 2 to 5% there and 17% on 3.6, which does not justify two certificates for
  each peer.

## Reasoned, not measured

- Certificates are valid from 1970. Wall clocks may be arbitrary, and a start date protects nothing here.
- Tokens and revocation lists are signed with a second key, and their audience names the kind of document. All
  fields of a revocation list have defaults, so without that audience a token would decode as an empty list.
- Peers are revoked by name instead of with an X.509 CRL. One document then covers peers and tokens, and it also
  closes links that are already open.
- The highest list number wins. An exchange directory restored from a backup could reach a higher number with
  fewer entries, and undo revocations. So `revoke` fetches the peer's list and merges it before it sends its own.
