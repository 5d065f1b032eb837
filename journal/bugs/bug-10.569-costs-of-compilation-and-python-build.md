# 10.569: a first start and some builds of Python cost memory or CPU (open)

- **Found by** the measurements of the [memory budget](../memory-budget.md) and of [cold payloads](../cold-payloads.md).
- **Symptom.** A peer that compiles its kernels keeps about 150 MiB more until it restarts. Without `os.RWF_NOWAIT`, queries of long metadata take up to 1.3 times the CPU.
- **Cause.** The memory was not analysed. Without that flag, every reply with a payload in a file takes the thread pool.
- **Test.** None: both are measurements of real processes, and depend on the build.
