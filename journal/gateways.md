# Proxies, gateways and NAT

An operator's trial of 0.5.0 found three networks that could not take part: a host that can only dial out, one that can reach only port 443
through a proxy, and the second of two peers behind a router without hairpin NAT.

## Proxies

| Option | Result |
|---|---|
| `trust_env=True` in aiohttp, `set_tunnel` in `http.client` | Two readings of the environment, neither of which exempts loopback. The first also reads `~/.netrc`. |
| **One `ProxySettings` on `urllib.request`'s parser** | Both clients, the administrative commands and the gateway use it. That import takes 16 ms, so it happens only if a variable is set. |

Plain HTTP goes to the proxy as an absolute URL, because Squid's default refuses CONNECT to other ports than 443. It carries `Cache-Control: no-cache`,
or a cache could break freshness. A refused CONNECT proves that nothing was written. A 407 to a plain request does not, since a chain of proxies may have tried another parent first.

## The gateway's links

A peer without a group already answered queries, through its seed and then a second relay. Three designs were considered; only the last was built.

| Option | Why not, or why |
|---|---|
| Relay everything through the seeds | Three hops for each call, and the few seeds of all gateways carry their traffic. |
| Give gateways slots in the pairing | Every member would have to learn of them, and the pairing cannot know which peers a firewall allows. |
| **Link to the first two members of each group that answer** | Nothing is configured or published, and members need no change. With an open firewall, a query takes a member's path. |

- A group without a link is reached through a linked peer. The gateway computes that peer's partners and calls those, which saves the second relay.
- Members retire a link after 60 idle seconds. Exempting gateways there would have left out the peers that fit no range, and a proxy closes idle tunnels anyway. So the gateway calls each idle partner every 42 s.
- With a delay for each member alone, 4,000 peers on a blocked port would draw 7 refused CONNECTs a second for ever, by calculation. A port that no dial has reached now shares one delay.
- The gateway's own clock does not count toward a lease's three, because no group checks it. It asks one more clock source instead, through a relay if it must.
- Overlooked at first: `renew` dials each peer, so a gateway's certificate would have expired. It now calls through the peer that lists the gateway, and verifies the chain itself, since no handshake does.

`benchmarks/gateway.sh`: 20 peers in 4 ranges, the gateway and the load on 4 cores of a busy machine; 200,000 `topics` rows; 500 queries and 20 writes a second; 3 alternating runs of 12 s.

| Entry | p50 | p99 |
|---|---|---|
| A member | 1.96 ms (1.92 to 1.96) | 4.45 ms (4.16 to 4.54) |
| The gateway | 2.11 ms (1.88 to 2.42) | 5.15 ms (3.52 to 5.57) |

That is 1.16 times at p99. A member answers a quarter of these ranges itself. Behind a proxy that allowed 2 of 15 peers, both of one range, single measurements
of batches of 1, 1,000 and 5,000 rows took 12, 137 and 541 ms, against 13, 140 and 568 ms through a member.

## What the simulator found

- A gateway carries a recovery's fence from one side of a partition to the other, as any third peer does. The scripted rival recoveries stop it first.
- One query with k = 1,000 on 10 Mbit/s links made a later write through a gateway fail. The first guess was the choice of relays. The cause is the hedge delay, which
  ignores a reply's size: that query moves 26 MB through a member, 40 MB through a gateway, and 51 MB if one relay has to carry it all.

## NAT

| Option | Result |
|---|---|
| Only an option for the second address | The operator learns that it is needed from an outage. |
| Try the local address first | Where it is dropped, as between Docker bridges, every dial would wait for a timeout. |
| Race the two TCP connections | A router that accepts the port itself would win, and then fail the handshake. |
| **Detect it, and race the hellos, the advertised address first** | No configuration. A dropped hairpin costs 250 ms for each dial. |

Only peers with the same public host or institution try it, so that no peer dials the private addresses of other sites. Detection first listed the interfaces, which needs netlink,
and the systemd unit forbids that. It now asks for the source address toward the default router.
