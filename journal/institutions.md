# Institutions that administer themselves

## Problem

In 0.3.0 one person generated every peer's private key and renewed each certificate by hand, and the root could never change.

## Names

An intermediate must not issue another institution's peer. A name constraint on `O=` alone leaves the common name free, so one
institution could take the name of another's peer, and with it that peer's slot.

| Option (only the last was built) | Assessment |
|---|---|
| Check the chain in the hello | Python 3.11 has no public access to the verified chain. |
| DNS name constraints, `oslo.polar-lab` | Existing names may contain dots, so the two kinds could collide. |
| **Constrain the subject to `O=NAME, OU=institution`, and derive `CN@NAME` from it** | OpenSSL enforces it. No older name has an `@`. |

OpenSSL compares names without case. `O=Polar` would satisfy the constraint of `polar`, and count as a second institution that no
revocation covers. So admitted names are in lower case, and peers refuse any other spelling.

## What a chain costs

Median CPU for one mutual handshake, both sides, in memory, with OpenSSL 3.0.19. The variants were interleaved, 300 handshakes
each, in three runs on a shared machine.

| Certificates | ms |
|---|---|
| From the root | 2.68, 2.59, 1.78 |
| From two institutions | 2.68, 2.59, 1.76 |
| The same while the root is being replaced | 3.18, 3.05, 2.07 |

The guess was 10 to 20% more. It is nothing, probably because OpenSSL already sent the root after a lone certificate, and now
sends the intermediate instead. The cross-certificate adds 18%, so peers stop sending it when the old root is retired.

## Renewal

A peer that renews itself needs its institution's key, which makes every peer as valuable as the institution. An online signing
service is one more server to run. Instead a daily command visits the peers over the peer protocol, and signs their existing keys.
No secret travels or enters the data directory, and peers that 0.3.0 issued are renewed the same way.

## Replacing the root

Updates form a signed chain, as in The Update Framework, and spread as a gossip set. The first version had no cross-certificate.
Its test failed at once: an institution's directory knew only the old root, so it could not connect to the peers that would have
told it about the new one. The same would have cut off any peer that was stopped during the change.

Tokens carry their institution's certificate, which the old root signed. Retiring that root would have ended every token of every
institution on one day. So the retirement lists a digest of each admitted name and key, about 50 bytes each. The administrator's
own tokens do end: the log has only their ids, and a thief of the old key could reuse an id.

Revocation lists stay valid under retired keys. Re-signing them could lose an entry, and only an admitted peer can deliver one.
