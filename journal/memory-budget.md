# One memory budget

## The problem

Release 0.6.0 had four limits on memory, none of which knew the peer's: 128 MiB of bodies in transfer, 128 MiB of hits *for each* batch, 512 MiB of retained log, and 65,536 captured rows.
Sixteen valid batches took a peer to 2 GiB. One sample of the process's size at its limit then made a voter delete its copy.

## The design

`runtime/memory_budget.py` derives one budget from the free memory. Three quarters are for requests, and one is for replication. [The coordinator's README](../src/topicring/coordinator/README.md#memory) lists what each holder reserves.

| Question | Options | Choice |
|---|---|---|
| The budget's size | A model (limit − empty peer − estimated range), or a measurement | Measured. An empty peer takes 180 to 240 MiB, 380 if it has just compiled its kernels, and 200 more with an encoder. No model follows that. |
| Reserved bytes that are not resident yet | Add all reservations to the available memory | That feeds back: each reservation would raise the budget. A measurement only gives bounds, and the last estimate stands while it is within them. |
| Memory that `malloc` keeps | `mallinfo2`, or a trim | A trim, before the estimate falls by 16 MiB. `mallinfo2` also counts the pages that a trim has released. |
| When a read reserves | In advance at the largest payload, or as replies arrive | As they arrive. In advance, a batch of 100,000 hits would need 1.7 GB. After its first reply, a batch reserves its projected size, so most refusals cost one call. |
| Unused shares | Lend them to the other side | No. The log is trimmed only once in a heartbeat interval, so a loan could not be recalled in time. |
| Captured writes | Whole rows, or keys | Keys. The copy reads the current rows anyway. |

Only the second row's failure was reasoned and not run.

## Wrong guesses

- **Members reserved their unfinished replies to batches.** In the simulator, those of eight concurrent batches and their hedges then filled the budget, and the entry peer refused all eight. Now they share a sixteenth, and are sent early, which refuses nothing.
- **A request's short-lived copies lowered the estimate,** although the budget leaves 32 MiB for them. The second of two equal batches got 413.
- **A write was charged four times its body.** A lone one of 32 MiB then got 413 under a limit of 530 MiB, where the peak was 346 MiB.
- **Only bodies seemed to matter.** 1,200 unfinished heads took the peer to 781 MiB.
- **An upload reserved only its own bytes until it was complete.** Stalled ones then held 306 MiB, over the bound of an existing fault test, although few of them could have run.
- **Each upload mapped 32 MiB at once.** Under `RLIMIT_DATA`, 16 of them emptied the budget without using a page.

## Measurements

Five peers on a shared machine, one run each. Peak resident size of the largest peer:

| Load | Limit | 0.6.0, as reported | With the budget |
|---|---|---|---|
| 16 concurrent batches of 120 MB of hits | None | 2,082 MiB | 520 MiB |
| 6 callers of `query_many`, 1,000 vectors each | 540 MiB | 830 MiB, and 2 voters left | 344 MiB |
| A joiner at 10 Mbit/s beside 10,000 rows a second | 560 MiB | Over the limit, on each leader in turn | About 360 MiB |

## What remains outside it

- Frames that are being received: up to about 4 MiB for each range that one batch asks.
- The entries in flight to a member whose disk is slow: up to 8 MiB ([10.234](bugs/bug-10.234-unsynced-entries-exceed-budget.md)).
- Field indexes, the encoder, TLS buffers, and the first 16 KiB of each request. They shrink the budget once they are resident.
- The replicas' own merges count twice while they run, as reserve and as resident memory. A request near the limit then gets 429.
