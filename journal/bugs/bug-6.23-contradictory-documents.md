# The documents contradicted each other

**Found by** a model listing the promises. **Cause.** Summaries dropped the conditions that the reference pages state.

| Statement | Resolution |
|---|---|
| A range with a majority is available | 2 of 3 voters cannot put a write on 3 disks, and P1 comes first. `promises.md` says so. |
| A sequential client is never refused | This cannot be kept, since enough sequential clients are an overload. `overload.md` says that one alone causes no shedding. |
| `ClockSkewError` names the leader's clock | The check uses the voters' median. The docstring is corrected. |
| A rerun corrects late writes | `publishing.md` says what `sync` and `import` each correct. |
| Fitting halves the peers contacted | That misreports the measurement, which is 19 to 38% on real vectors. |
| Every partial answer warns | Every call does. `query_many` warns once, and marks each partial answer. |
| Absent peers cause no merge | They do not lower the range count. Repair still merges a group of under 5, which is [open](bug-6.20-balancer-stalls-and-moves.md). |
| Old directories lose nothing, and stopped clocks give no stale answer | Both hold within the limits of the fault model. No design survives the rollback of every copy. |
| No write starts after its deadline | `http-api.md` lists the remaining cases. |

Only text changed here, so there is no test.
