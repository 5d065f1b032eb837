# 10.105: a peer's capacity ignored its resource limits

- **Found by** a review of the code, in which two peers with a tight `ulimit -v` stayed voters until they exited with `MemoryError`.
- **Cause.** `measure_total_memory` ignored `RLIMIT_AS` and `RLIMIT_DATA`, so the peer advertised the machine's memory.
- **Fix.** It counts both, less the mappings that are not resident.
- **Test.** `test_total_memory_follows_a_resource_limit`.
