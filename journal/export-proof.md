# What an export proves, and what a restore may delete

## The problem

An export is a listing in id order, so it can miss both versions of a source that is updated meanwhile ([8.4](bugs/bug-8.4-export-during-update.md)). Release 0.5.0 listed at least twice and compared
counts. That was a guess: a steady import masked a hidden source, and the export exited with 0. The file also said nothing about itself, so another model's exchange imported it,
one dead range prevented any backup, and no command could safely undo a bad `sync`.

## The rule

A publisher without a deletion during a listing only gained rows, so the listing has all that it had at the start. The peers can say who deleted without revealing what.
`coordinator/deletions.py` has the argument.

| Option | Result |
|---|---|
| Retain deleted rows, and add them to the export | Rejected in 0.5.0: an anonymous reader gets withdrawn rows, and any handoff voids the proof. |
| Keep the deletion indices in the snapshot, and move them in handoffs | Not built. It changes the stored format and the log commands, only to save a repetition after a restart. |
| Require that every group of the first check answers the second | Not built. A group that splits off and merges back is in neither check. It is now a scripted test. |
| Let a merge mark every publisher in its target | The first plan. The target cannot tell a merge from a shift: `Handoff` does not carry the source's interval. |
| **Each group names the groups that it adopted keys from, and those must have answered too** | Chosen. It needs no log change, fails exactly when a source is gone or was missed, and allows relocations. |
| Count an administrator's deletion for every publisher | Rejected: one portal with an administrator token would unprove everyone. The replica reads the owners before it deletes. |

Positions are indices without terms. An index is reused only if an applied entry is lost while its group keeps its id. That needs an operator to vouch for a restored disk during the listing; a fence creates a new group id.

A proven listing replaces the publisher's earlier ones, so a backup no longer holds several versions of a source. Only a publisher that stays unproven gets the union.

## In the simulator

`run_listings_under_faults` lists with slow pages beside four sources that move every 0.5 to 40 s, on 16 peers with random handoffs and each seed's faults. It fails if a proven listing lacks a source, or if a check omits an acknowledged deletion.

| Variant | Seeds | Seeds with a violation |
|---|---|---|
| The rule | 160 | 0 |
| A replica does not wait for pending deletions | Up to 48; the run was cut off | 16 |
| The sources of adoptions need not answer | 48 | 23 |
| A replica assumes no deletion before its snapshot | 48 | 27 |

Two of the 160 seeds ended without a leader, through an unrelated election deadlock. The other 158 had 5,571 faults. Their listings missed a source 886 times, and never for a proven publisher.
Of the verdicts on one publisher, 16,753 were "proven" and 5,098 "unproven". Another 1,849 checks knew nothing about any publisher.

## On real peers

10 local peers, 2 ranges, 200,000 rows, on 4 cores of a shared machine. The releases ran alternately, 3 times each.

| Export of a quiet ring | 0.5.0, two listings | One proven listing |
|---|---|---|
| JSON Lines | 6.2 s (6.1 to 6.2) | 4.3 s (4.3 to 4.3) |
| Parquet | 7.0 s (6.3 to 7.5) | 5.4 s (5.1 to 5.6) |

Beside a steady import and a publisher that updated 4 sources every 1.5 s, 6 of 6 exports were proven, in 4.7 to 5.9 s, each with exactly one version of each source. Beside one thread that updated
continuously, 2 of 2 were proven, in 6.1 and 13.8 s: a filtered repetition is short enough to fit between two deletions. Beside six such threads, 2 of 2 exited with 3 and named only that publisher.
With one of two ranges dead, a partial export of 25,000 rows took 17 s, of which the first check's timeout is 15.

## Where the record goes

| Option | Result |
|---|---|
| A header or trailer line | Every program that reads one descriptor from each line or row would break. |
| The name of a CSV column | It survives any edit of the rows, but gives each night's file another schema, and JSON Lines has no header. |
| **A field of the first row; Parquet's schema metadata** | Chosen. Programs that select fields by name keep working, and release 0.5.0 imports the file. |

An export without descriptors needs a row for the record. That broke several existing tests, which take an empty `export` to mean "nothing was written", as a user's `export --source URL | wc -l` would.
So standard output omits that row if the export is complete. `restore` refuses the resulting empty file, which is the safe side.

## What a partial export covers

Key by key, it covers everything outside its missing ranges. That is not enough: a source that was in a missing range may have moved to a saved one since, and deleting it there loses the source.
No evidence tells it from a source that was added later. So every such withdrawal needs `--max-delete`, and a source that now has a row in a missing range is never touched by a deletion.

`restore` trusts the record only if the row count matches and the end mark is intact, because `grep` or a dataframe keeps the record and drops rows. `sync` does not, because editing an export is its ordinary use.

## A wrong guess

`SyncPlan` seemed to work for many publishers unchanged, since its hashes include the publisher. The first real restore crashed: the check of removed fields grouped rows by the source's text, and two publishers shared one.
