# The handoff after a change of leader

**Problem.** An interval is copied while it is still written. The source's leader may die at any
step, and its messages may arrive after those of its successor. An old chunk that lands after a
newer deletion would resurrect a row.

**Options**, compared by reasoning.

1. *Resume the copy.* The cursor and the set of keys written since Begin become replicated state,
   in every snapshot and on every member: 48 bytes for each key written during the copy, which a
   bulk load makes unbounded. Chunks need a (term, sequence) order across senders.
2. *Restart the copy under the same handoff id.* No replicated cursor, but after Freeze the whole
   copy would run while writes wait.
3. *Abort before Commit, resume after it.* One leader sends all chunks of a handoff, so a counter
   orders them, and the changed keys live in that leader's memory. A leader change wastes one copy.

**Decision.** The third. The balancer plans the move again if it is still useful.

**Staged rows** go into the target's own table, outside its interval, instead of a second table.
Every read names an interval anyway, so Adopt changes two boundaries and moves no rows, and a
snapshot has one table.

**How a member learns that its group is gone.** The first plan was for the members of a split's new
group to ask the source for the outcome. That is wrong for a lagging member: "the handoff has
ended" means either aborted or finished, and only the target's log tells which. Keeping outcomes
at the source fails once the source has merged away. One rule covers aborted splits, merges and
long absences alike: a member that has heard no leader for 10 s, and whose group is not on the
map, reads a fresh record from every range. It deletes its copy only if those records cover the
key space and none is in a handoff with its group.
