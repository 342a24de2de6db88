# What the merge stores, and what it reads

## Problem

The merge is defined over the whole set of commits: a cell's value comes from the writes that no
other write descends from. This is Monotone's mark-merge, for which a deterministic, associative form
is described in the monotone-devel list (Nathaniel Smith, 2007-01-12). Three-way merge is not enough,
because its result depends on the order of merges. The engine must give the defined result at a cost
that follows the incoming commit, on the remote and on a clone that holds one schema version and only
the end of the log.

The options below were compared on paper, by working through the cases of the definition. Only the
chosen ones were built.

## Per-row summaries against a window of writes

| Option | For | Against |
|---|---|---|
| A summary of heads for each row, as a state-based CRDT | Cost bounded by concurrency, even on a hot row | One more tree edit for each write. A `MERGE SUM` reset needs the increments that it did *not* see, which a summary cannot give when two resets are concurrent. Clones would have to maintain or download the summaries |
| **The writes since the incoming commit's parent** | Append-only. A clone can build it from the entries that it just pulled | A late commit on a hot row reads every write to that row at the newer versions |

The window is exact because an incoming commit supersedes everything that it saw. Cells that it does
not write keep the head's value and are not evaluated.

## The ancestor test

A commit's ancestors are a set of log positions. The first plan was a list of ranges. It is one range
for an ordinary commit, but a clone that pushes n times without pulling has n ranges, and so n² bytes
of history. Version vectors have an element for each of 3,400 clones. The stored form is a prefix,
ranges (for commits copied from another branch, which are adjacent), and one pair for each *sequence*
of commits in which each is the parent of the next. The remote assigns sequences. A sequence number
chosen by the client would let a copied clone claim ancestors that it never saw.

## The base that a writer saw

A computed cell merges by comparing the base that its writer saw with the base now. Looking that up
in the log needs a history of every base row, and is still wrong for a writer whose own unpushed
older-version commits changed it. So every write records it: a 16-byte digest of the row, and the few
cells that differ from its own previous values. Each clone therefore keeps the base's primary trees,
which share nearly all chunks with the head when keys are time-ordered.

## Moved rows

A late edit can give a rekeyed row another key, and a concurrent delete of the old key must then be a
conflict. Three attempts to detect that without a reverse lookup failed:

1. From the late write's before and after rows. Two concurrent edits of different source columns
   give a key that neither write names.
2. From relocations in log order. A writer may have seen a key that the log never had, because of its
   own unpushed edit.
3. The same, with the writer recording its own relocations. That breaks for a commit merged from
   another branch, whose starting point is not in this log.

Each write therefore records its origins, read from the lineage trees (`rekey-lineage.md` has their
size). Relocations are still logged, so that a clone without the old version's trees can preview a
merge.

## One mechanism for branches, restores and second remotes

An entry is encoded as a merge commit, and all logs start from the same empty entry. Any log can then
be merged into any other by copying its entries after the common prefix as commits without writes.
Merging a remote branch, pushing to a second remote, and pushing again after a restore are that one
operation.

A wrong assumption here lost data in a test: a pull checked only that the remote had the last
*pulled* entry. A commit that was acknowledged, not pulled, and then lost in a restore was dropped
silently. The clone now also keeps the acknowledging entry.
