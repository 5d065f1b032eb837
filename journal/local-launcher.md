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
| 150 | 4 | batches, and the P-256 key exchange (peer-certificates.md) | 30.9 s | 71 s | 20 MiB |
| 1,000 | 24 | the same | 79.8 s | 1,010 s | 24 MiB |

With all peers at once, the leaders' checks of the joiners' addresses timed out, and joiners exited because they
took that for a wrong `--advertise`. Batches saved no time at 150 peers, but cut refusals by full groups from 341
to 12, and the 16 failed address checks disappeared. After the last run each peer had about 280 open descriptors,
and together they still used 12 cores. Opening links is the likely remaining cost; that run was not profiled.

## Reasoned, not measured

- The fork server is a separate process, because the owner of a `LocalCluster` may have threads. It kills its
  children when its request pipe closes, unless it was detached. That one rule covers a failed `cluster up`, an
  interrupted one and a killed owner.
- A recorded pid is wrong once a peer is restarted by its `command`, and dangerous once the pid is reused. Each
  peer instead locks a pid file outside its data directory, and the kernel names the lock's holder.
- Probing for a free port races with other clusters, and a killed peer's port looks free. Abstract Unix sockets
  reserve blocks of ports, and leave nothing to clean up.
- The control socket is abstract too. A socket file limits the data directory's path to about 100 bytes, and makes
  `shutil.copytree` of that directory fail.
- glibc's allocator is limited to one arena, with fixed thresholds, so that a bulk load's temporary arrays return
  to the kernel. Its gain under load has not been measured by itself.
