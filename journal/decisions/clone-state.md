# The state of a clone

**Superseded in part.** [Leases](leases.md) replaced the pins, and [the in-doubt mark](deferred-push-mark.md) needs no disk sync of its own.

## Problem

Agents run one process for each command, so opening a clone must take constant time and no lock. A
command must be atomic under kill -9 and power loss, and 34 clones share one store that any of them
may be paused in. These options were compared on paper; only the chosen ones were built.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the log lives | An append-only file for each branch; a tree keyed by entry index | The tree. A file needs its own lock, fsync, recovery, truncation and copying. A tree gets all of them from the chunk store, and branches share their common prefix. It costs rewriting about three nodes for each append |
| Unpushed work | Row changes in a journal, applied in memory at each open; trees in a private store | Trees. The journal saves one fsync for each commit, but every later command pays for every pending commit, and imports need trees anyway |
| Whether unpushed trees go in the shared store | One store is simpler | A private store. Otherwise a copied clone loses its unpushed commits to garbage collection, and so does a clone whose shared store is deleted |
| Pins | A file that each sync rewrites; a hard link to the state file | The link. It costs no second fsync, follows a move, and dies with the directory. It proved wrong; see [leases.md](leases.md) |
| Marking commits as in doubt | Treat every unpushed commit as in doubt; mark before sending | Mark. The other saves an fsync for each sync, but no `reset` would work offline. The mark is no longer synced; see [clone-writes.md](clone-writes.md) |
| Old commits | Checkpoints of trees; undoing entries | Undoing. Entries hold previous values anyway, for `show` and `revert`. Reading a commit costs time in proportion to its distance from the head |

## Uncommitted changes across a migration

The simple way is to migrate the committed rows and the working rows, and to take their difference as
new-version changes. It turns an edit of a rekeyed row into a delete and an insert. Two clones that
edit the same event then leave two copies with no conflict, and a backfilled count without a merge
rule gives false conflicts. So the changes are sealed as a hidden commit of the old version, which the
user's next commit delivers. Changes at the current version are not sealed on a pull, because an edit
that was undone before the commit would still be pushed, and would still conflict.

## Claims

A claim stays outside the branch until it is acknowledged. If it were committed first and discarded
on refusal, a commit made while its outcome was unknown would descend from it.

## Transactions

A write lock held from the first write to `COMMIT` would let one idle connection block every sync and
migration of the clone. Explicit transactions therefore take the lock only to commit, and fail if
another has changed one of their rows. One-shot statements take it first, and so never fail that way.
