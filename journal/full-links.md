# Shedding reads on a full link

## The problem

Overload was detected only by the event loop's lag, and a full link causes none. At 10 Mbit/s, a burst of 15 s left 80% of the answers partial or unavailable after it had ended.
Sending Raft's frames first did not end that: under three times the sustainable load, every range still lost its leader, and 15 peers answered 77 queries a second after the load had fallen to 350.
Most of the excess is in the network and in the clients' sockets, where no queue of a link shows it.

## Options

15 peers with 10 Mbit/s each, rows of 700 bytes, `k` = 20, and 1,400 queries a second without retries. They sustain about 560. Each is one run on a shared machine.

| Option | Complete answers a second | Leaders |
|---|---|---|
| Members refuse by the age of their queue, and the entry peer limits its reads once responses to clients are late | 223 | All changed |
| A fixed window of 4 reads at each entry peer, to see what a perfect signal would give | 497 | Not recorded |
| The same with 8 | 515 | Not recorded |
| A window that follows the round trips of the links to other hosts | 560 from the fourth second on | Unchanged |

The first signal came too late, and often never: the reads were waiting for replies, so there were no responses that could be late. It also let one slow client limit the others.
The kernel's round trips of the links show a queue within about 100 ms, in either direction, and no client can influence them.

## Retries

With `AsyncClient` and three URLs, a refused query returned about 15 times. Those refusals take a large part of the link.

| Refusal | 5 peers, 850 offered, 300 sustained | 15 peers, 1,500 offered, 560 sustained |
|---|---|---|
| At once, with `Retry-After: 1` | The load generator could not keep up with its own retries. | Not run |
| At once, with 1 to 4 s | 252 | 483 |
| After waiting for half of the timeout, newest first, with 1 to 5 s | 270 | 504 |

Waiting also absorbs a burst, which a refusal with a long `Retry-After` would have failed. For the same reason the window starts at 16 and grows by half each 50 ms, instead of having no limit until the first congestion.

After the overload, the clients' pending retries are a backlog that only the spare capacity drains. At 62% of the capacity, the ring was as fast as before after 9 s. At 83%, 42% of the answers still took over 0.3 s after 9 to 12 s, and 1% failed. A budget for retries in the clients would shorten that.

The first version grew the window only by the reads in flight at a check. Fast reads end between two polls, so a burst on a fast network entered at about 3,000 a second.

## Not done

- A refusal by one member could also have turned off hedging. That would let one client's costly filters do so for everyone.
- The second call at half of the timeout stays outside the retry budget. Without it, a range would be missing because one member is, and the window bounds the number of such calls.
- Peers without links to other hosts have no signal, and no window.
