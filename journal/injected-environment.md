# How the production code runs in a simulator

**Problem.** Most bugs in this system need a crash or a delay at one exact step. Real processes
reach such steps rarely and cannot replay them. The simulator has to run the production code, and
that decides the shape of every package, so it was settled before any other code.

**Options.** These were compared by reasoning; only the third was built.

| Option | For | Against |
|---|---|---|
| Everything as state machines, events in and effects out | No scheduler to control | A handoff, a join or a routed write becomes a hand-written continuation, several times longer than the coroutine |
| Patch `time`, `socket` and `sqlite3` under unmodified code | No interfaces | TLS, SQLite and threads stay nondeterministic, and a missed patch breaks replay silently |
| Pure consensus core; coroutines elsewhere, over three interfaces and a virtual-time asyncio loop | Protocols read top to bottom; the simulator replaces only `Runtime`, `Network` and `Disk` | Code must avoid set iteration and direct clock reads; TLS and SQLite need their own tests on real processes |

**Decision.** The third. `Network` sits below the remote-call layer, so that timeouts, the
connection pool and the clock samples for leases are simulated too. Two packages exist for it:
`runtime/` (clock, randomness, threads) and `replication/` (the driver of the pure core), which
keeps `replica/` free of Raft's details.
