# 10.470: TLS handshakes turn a burst into a lasting outage

- **Found by** the first run of [the overload matrix](../overload-matrix.md): 5 peers on half a core, with HTTPS.
- **Symptom.** When `AsyncClient`s tripled their single writes for 15 s, the ring saved 1% of its capacity for 70 s, changed its leader, and answered hardly any query of another client. A closed loop of 400 callers was enough for an election.
- **Cause.** A client opened a connection for each waiting call, up to 256 for each peer. The listener limited the accepts of one loop iteration, but connections that were accepted apart can send their hellos together, so one iteration ran hundreds of handshakes. Connections then timed out after 3 s, the client opened new ones to the next peer, and the peers spent their CPU on handshakes whose clients had gone.
- **Fix.** While a peer's loop lags, handshakes get a quarter of its time, the oldest and the newest in turn. A closed connection gets none. `AsyncClient` opens 16 connections to a peer at a time, and its other calls take the next idle one. A waiting call returns to no peer that it has left.
- **Gain,** one run each on a shared machine. With a listener's limit alone, the ring saved 87% of its capacity and kept its leader, but other clients' queries timed out in the first 6 s. With both, no call failed.
- **Wrong guess.** That 16 handshakes an iteration, in order of arrival, would do. With 10 clients of large answers, they still took two thirds of a peer's time, and delayed the requests of open connections until those timed out too: 6% of the capacity, against 81% with one an iteration, and 40% with the final rule on more crowded cores.
- **Second wrong guess.** That a semaphore for the openings would do. Every call had to pass it, so 16 stalled handshakes blocked all idle connections, while the handshakes caused the lag for which the peer refused queries. Small queries got 6% of the capacity, and 31% with a time limit and the client's own slots; those two were measured only together.
- **Regression,** found by an independent tester's script. An interim fix ran one handshake an iteration, the newest first. About 11 sequential clients without keep-alive then refilled that stack for ever, and the other 29 were reset after 15 s.
- **Cost.** A lagging peer accepts about a quarter as many HTTPS connections as an idle one. A cold client needs 16 rounds of handshakes for 256 connections, instead of one. It sends requests meanwhile.
- **Tests.** `test_handshakes_per_iteration_are_limited`, `test_closed_connection_costs_no_handshake`, `test_handshakes.py`, `test_connection_slots.py` and `test_burst_opens_few_connections_at_a_time`.
