# Copies, catching up, repairs and splits by files

**Problem.** In 0.5.0 a joiner got every row encoded, spooled, decoded, indexed and encoded again: 16 s for a million realistic rows. A member that was away for 15 s beside
500 writes a second copied its whole range. A split's new members discarded their copies, and got half again through the log.

## A copy

The source lists a capture's files, and the receiver requests spans of those that it lacks. A request has no state but the list, so resuming within a file and repairing one file use the same call.

1.2 million realistic rows in 710 MB, on loopback, 4 shared cores:

| | Seconds for a million rows |
|---|--:|
| One 512 KiB part at a time, beside 100 queries a second | 5.7 and 8.3 (two runs) |
| 4 parts in flight, and 12 MiB of writes queued, without queries | 3.1 to 3.5 (three runs) |

The receiver is then bound by its core: 28% kernel, 24% interpreter, 22% decryption, 19% memory copies.

Files are larger than the compressed stream for tiny rows (163 against 119 bytes), and 36,000 rows took 61 s on a link of 150 kB/s, against 53 s. So parts are compressed below 20 MiB/s.

Members merge independently, so their files are rarely identical. After an interruption the receiver asks for the same source, by naming all others as avoided.

Beside queries, a group spaced its copies to 16 MiB/s of encoded rows, which had cost a receiver half a core. With files, that delayed each copy of 1.25M realistic rows by 75 s for 4 s of CPU.
Half a core is now about 96 MiB/s of files, or 7 s. The effect on queries was not measured again.

## Catching up

| Option | Why not |
|---|---|
| Keep more entries in the leader's memory | An hour at 500 writes a second is 2 GB. |
| Let the leader's stream read the disk | The core has no I/O. Each of its uses of the log would need a state for "being read". |
| **The follower pulls committed entries** | Chosen. The core gets one method, and the follower paces itself. |

Replaced logs stay open without a name, so no start or crash has to consider them.

Two wrong guesses. The follower first asked from its last *known committed* entry, but the leader keeps its logs from the last *synced* one, which can be later, and the member copied the range after all.
And the leader still removed an absent member once its memory lacked the entries, so after 30 s the disk's entries had no reader.

After 60 s away beside 500 writes a second, a member received 40 MB. One that stayed, and also coordinated writes, received 55 MB.

## Repairs

Without an identical file, the member needs another's state, but not its log. So it stores that state as a checkpoint of its own log, once it has applied the same index, and loads its replica again.
Installing it as a snapshot would have dropped synced entries, and a leader cannot do that at all.

0.5.0 rewrote any damage from memory, even on all members at once. With payloads on disk, that needs the rows of other members.

| If no member is intact | Outcome |
|---|---|
| Combine the intact blocks of several copies | Reasoned. It works only for identical files. |
| Rebuild the damaged block | Reasoned. It may hold deleted rows, which no member has. |
| **Fetch the unreadable rows by key, and upsert them** | Chosen. The hot part has each row's digest, so a fetched row is verified without a log position, and the upsert changes no replicated state. An ordinary merge then reads no damaged block. |

It runs before the copy of a state, which remains for deduplication records. The first test flipped a bit in each file of each member, and never ended: in files of one block, that had destroyed
the same rows everywhere. If every member has damaged deduplication records, they stay damaged until later writes evict them.

## A split

The new group must start with the same rows on every founder.

| Option | Why not |
|---|---|
| Replay each founder's log up to the entry that removes it | A removed learner may never get that entry, and has by then lost its membership. |
| Let founders differ, and stage every key that differs | Seal is checked on each replica, so a mistake would split the replicas' states. |
| **Commit Begin before the removal, and capture the interval as it is applied** | Chosen. It costs one more commit. If any founder fails to confirm, the split stages all rows, as before. |

Growing 300,000 realistic rows from 5 to 10 peers, beside 100 queries a second, one run each:

| | 0.5.0 | By files |
|---|--:|--:|
| From the founders' removal to the end of the split | 9.9 s | 1.3 s |
| With the five copies | 21.0 s | 6.8 s |
| CPU of all peers | 63 s | 14 s |
| Received by each new peer | 337 MB | 186 MB |
| Query p99 over that time and 8 s more | 13.4 ms | 17.7 ms |

`formal/handoff.pml` has the target that starts with the rows as of Begin.

A shift still stages its rows through the target's log. Its members do not have the files, so an entry that names them could be acknowledged only with them, which changes the commit rule's meaning.
Sealed batches need the same mechanism.

## The reserve

The disk's reserve is the largest merge, and no longer the range. The first version forgot that a compressed log can be a twentieth of the files that it becomes: members accepted a range that no equal disk could copy.
The reserve now includes that growth.
