# Starting 1,000 peers on one host

## Problem

Tests and benchmarks need up to 1,000 real peer processes on one machine. Each would take seconds to import
numba and load the kernels, and would hold a private copy of them.

## Start-up

A fork server loads the code once, calls `gc.freeze()` and forks each peer. Each row is one run of `cluster up`
with no data, on a machine that ran other work too. CPU is that of all peers, until a few seconds after they
were ready.

| Peers | Cores | Option | Ready after | CPU | PSS of a peer |
|---|---|---|---|---|---|
| 1,000 | 32 | 20 founders, then all others at once | failed after 88 s | | |
| 150 | 4 | the same | 45.2 s | 125 s | 20 MiB |
| 150 | 4 | batches that at most double the ring | 44.5 s | 117 s | 20 MiB |
| 150 | 4 | batches, and the P-256 key exchange ([certificates](peer-certificates.md)) | 30.9 s | 71 s | 20 MiB |
| 1,000 | 24 | the same | 79.8 s | 1,010 s | 24 MiB |

With all peers at once, the leaders' checks of the joiners' addresses timed out, and joiners exited because they
took that for a wrong `--advertise`. Batches saved no time at 150 peers, but cut refusals by full groups from 341
to 12, and the 16 failed address checks disappeared. After the last run each peer had about 280 open descriptors,
and together they still used 12 cores. Opening links is the likely remaining cost; that run was not profiled.

## From 80 s to 35 s

| Change | Effect |
|---|---|
| A joiner exits after 3 refused address checks, but only after 20 consecutive ones that time out | All peers can join at once |
| A leader with a part in the plan checks every 0.1-0.25 s instead of every second, and an empty group splits after 0.4 s once peers have stopped joining | 250 peers on 8 cores: 23, 30, 36 s before; 15 to 21 s in 6 runs after. 1,000 peers: 59 s |
| No batches, and no warm links while groups form ([bulk loads](bulk-load.md)); not measured apart | 1,000 peers: 28, 35, 36, 37, 37, 38 and 45 s, with 320-480 s of CPU |
| No garbage collection while the fork server imports | 0.7 of its 4.8 s |
| A stopping leader no longer waits for a successor whose link has closed | `cluster down` of 15 peers: 3.0 s to 0.5 s |

15 peers now start in 4 s, over half of it imports. A restart of 1,000 peers with 12.5M rows takes 67 s and
1,600 s of CPU: each peer rebuilds its index from a snapshot and a log, and opens its links.

Two attempts failed:

- Pausing each child until the last is forked, so that running peers neither starve the fork server nor replace
  the absent ones. The restart took 64 s and the empty start 46 s (one run each). It did show that 980 peers
  can join in the same instant.
- Filling the holes of the fork server's heap, so that children would allocate from fresh pages. A child's
  private memory stayed at 16.8 MiB, so reference counts are the likelier cause of its copied pages.

## Reasoned, not measured

- The fork server is a separate process, because the owner of a `LocalCluster` may have threads. It kills its
  children when its request pipe closes, unless it was detached. That one rule covers a new ring's failed start, an
  interrupted one and a killed owner.
- A recorded pid is wrong once a peer is restarted by its `command`, and dangerous once the pid is reused. Each
  peer instead locks a pid file outside its data directory, and the kernel names the lock's holder.
- Probing for a free port races with other clusters, and a killed peer's port looks free. Abstract Unix sockets
  reserve blocks of ports, and leave nothing to clean up.
- The control socket is abstract too. A socket file limits the data directory's path to about 100 bytes, and makes
  `shutil.copytree` of that directory fail.
- glibc's allocator is limited to one arena, with fixed thresholds, so that a bulk load's temporary arrays return
  to the kernel. Its gain under load has not been measured by itself.

## A failed start

A start once had 600 s in total, and any failure killed every peer that the command had started. That ended large
starts that were still progressing, and a failed `cluster add` could kill the majority of a new range. The timeout
now restarts whenever one more peer listens or is ready, and peers of an existing ring are detached as soon as
`cluster.json` lists them. Two options were rejected by reasoning:

- Detaching before the forks: an interrupted command would leave peers that `cluster down` does not know.
- Keeping a new ring's peers too: they hold no data, and Ctrl-C should end a start that overwhelms the host.

## The systemd unit

The steps of docs/operator.md ran in an emulated Debian 12 machine with systemd 252, beside 4 other peers. The
package was installed and its kernels were compiled beforehand. `systemd-analyze verify` was silent. The peer joined,
served HTTPS and metrics, reloaded, stopped in 1.0 s (the limit is 90 s), kept its watermark across a stop, was
restarted after SIGKILL, and stayed stopped after `leave`. The unit needed no change. A separate first start, with
compilation, made no system call outside `@system-service` under `strace`.
