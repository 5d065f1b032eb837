# Compiling the kernels at the first start

The first start compiled for 30 to 45 s on one core, with one line of output.

| Kernel, with its callees | CPU, s |
|---|--:|
| `search_segments` | 11 |
| `create_columns`, `write_rows`, `order_rows`, `encode_nodes` | 12 |
| `delete_rows`, `merge_rows`, `read_rows`, `filter_rows` | 8 |
| Hilbert keys, geometry and landmarks | about 8 |

numba compiles under a global lock, so threads gain nothing. Three subprocesses now fill the cache with the first three
rows while the peer compiles the fourth. The floor is `search_segments` plus two imports of numba, about 14 s. One run
took 17.7 s, and 56 s of CPU instead of about 40, because the jobs compile shared callees again. In a fresh checkout on
an idle 32-core machine, `make install` took 75 s instead of 93, downloads included (one run each).

Each compiler needs a few hundred MiB, so their number follows the free memory, cgroup limits included. Of peers that
start together, only the one that locks the cache directory starts any. The others compile alone, as before: waiting for
the lock would let one paused process block every start.

Only reasoned about: shipping a compiled cache, which is specific to the CPU, the Python version and numba's; and
splitting `search_segments`, whose callees LLVM inlines and optimises again in each caller.

## Python 3.13 and 3.14

With conda-forge's builds, no peer could open a link: their `socket` module lacks `TCP_NOTSENT_LOWAT`. CI had run only the
storage tests on 3.14. The constant now has a default, and CI runs the transport tests there too.

On 3.13.16 and 3.14.8, the demo later passed, as did 879 tests of HTTP, the index, the clients, the coordinator, replicas and the
transport. With a cold cache, the whole demo took 40 and 36 s on a busy machine. The other tests did not run there.

## Progress

`demo` and `cluster up` compile in the fork server, whose log nobody watches, so they were silent for about a minute.
The fork server now passes these messages to its owner, and with them the warning about an unwritable cache.

| Source of the messages | Longest silence in `demo` | Verdict |
|---|---|---|
| The end of each warm-up step, as "6 of 14" | 29 s | It missed the fit, which compiles in the command's own process, and 19 s of wide kernels. |
| numba's compile events, at most every 5 s | 6 s | Built. It has no total, but covers `init --sample` too, and is silent with a full cache. |

Installed from a wheel or a git URL, on 4 cores of a busy machine, one run each:

| Start | Python 3.11 | Python 3.14 |
|---|---|---|
| `demo`, empty cache, until the ring is ready | 73 s | 55 s |
| `demo --text`, likewise | 65 s | 59 s |
| `serve`, read-only package, empty cache in the home directory | 45 s, and then 2.1 s | |
| `cluster up`, no writable cache, so one compiler | 91 s at every start | |

23 s of the plain demo compile the fit on one core, before the peers' kernels start. Overlapping the two was not tried.
