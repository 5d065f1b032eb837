# Why loop lag still has four readers

A review counted five places that measure how late the event loop is, and proposed one sampler with subscribers.

| Reader | Its timer | What it needs |
|---|---|---|
| `OverloadMonitor` | 25 ms, armed by every 16th request | Averages whose weights are per sample, and no wake-up without requests |
| `measure_lag`, for health reports and `doctor` | 10 ms, for 0.5 s, on request | A mean that a leader can compare with its voters' |
| `LeadershipTransfer` | 0.5 s, only on a leader | One timer's lateness, split into waiting for a core and being paused |
| `Driver.detect_stall` | None: it reads the deadline of the Raft timer | To notice a pause before the first request after it is handled |
| `StallClock` | 0.25 s | The earliest time at which waiting HTTP input can have arrived |

The second and third now share `runtime/lag.py`, which replaced three hand-written readings of the CPU counters. The rest stay apart. This was
decided from the code; no single sampler was built or measured.

- One timer that serves all would tick at 10 or 25 ms. An [idle peer](idle-cost.md) would wake 40 to 100 times a second for it.
- A timer that is armed on request would feed the health checks' samples into the shedding averages. Each change of term would then move the
  shed level of every member of a busy host, and [those constants](admission-control.md) were tuned on samples that requests trigger.
- `detect_stall` is a safety rule about the Raft timer itself. Another timer that has fired says nothing about whether that one is overdue.
- `StallClock` is a safety rule too. After a pause, it bounds the age of a write that waited in a socket, so that one past its deadline is refused. It needs
  ticks from before the pause, and the first request to an idle peer has armed no timer yet. So it cannot read `OverloadMonitor`'s timer.
- Nor can `OverloadMonitor` read `StallClock`'s. At 4 ticks a second, its 0.55 s until shedding would be two samples, and the simulator, which has no HTTP
  server, has no such clock.

So two timers sample lag (`OverloadMonitor` and `runtime/lag.py`), and two detect pauses (`detect_stall` and `StallClock`). The review's estimate of 250 deleted
lines took all five for measurements of one quantity.
