# 10.140: a recovery needed up to 2.4 times a peer's memory

- **Found by** an independent tester's scripts, with 1 and 2 million rows under a memory limit.
- **Symptom.** The survivor was killed while it planned or took over, and returning peers by their own check for lost writes. A founder that survived kept a second copy as garbage, and refused registrations.
- **Cause.** Each inspection, the takeover and the new replica opened all segments again, and held all deduplication records in memory. Nothing measured the free memory, or collected a fenced replica.
- **Fix.** A table shares the immutable hot part of each segment that the open state has, by the file's digest. Intact records stay in their files. The check for lost writes replays no rows. A quarantined copy or an import that does not fit is refused by name, and a peer inspects one copy at a time. The end of a fenced replica is followed by a collection.
- **Rejected.** A cache of segments for the whole process: a start would no longer verify what it reads. Mapping the files: a read error would become SIGBUS.
- **Limit.** A survey still opens a quarantined copy beside the replica, to count its rows. If that does not fit, `recover` names the peer and waits for the operator.
- **Tests.** `tests/simulation/test_recovery_memory.py`.
