# Retiring a version

## The problem

0.1.0 refused a retirement only while a clone was *on* the old version. An upgraded clone with an old commit, an
uncommitted row, a pushed branch, a copied disk image, and the author of a rekey who had not pulled the upgrade all
passed that test and were then stuck. One old commit also held back every later one.

## Knowing who has work

Every request of a clone lists the older versions at which it may have work. Reading the log for that would slow each
sync, so the list comes from the versions whose rows the clone's branches hold. It can therefore name too many, which
only delays a retirement. The request that delivers the work still lists it, so the clone calls once more afterwards.
Records of 0.1.0 have no list and count as work. The remote checks its own branches exactly.

## Delivering the rest

| Option | Outcome |
|---|---|
| Rewrite the later commits without the old one | Not built. Their IDs would change, so a copy on another branch or a push in doubt would count twice |
| Replace the old commit with a graft, which stands for its ID and has no writes | Chosen. Recovery from a backup uses grafts too |

A graft is used only after a local branch keeps the real commit, and the command that creates that branch fails. The
first version skipped this step for `merge`, since the source branch has the commit. That merge reported success, and
deleting the source would have lost the rows.

That branch also has the deliverable commits. `migrate abort` never copies a commit that another branch has, so it
skipped those of an unpublished version, and following the hints did not deliver them.

| Option | Outcome |
|---|---|
| End the branch at the last undeliverable commit | Not built. A revert of an old commit is undeliverable and can come last |
| Ignore that branch in an abort | Rejected. Merging it later would apply each replayed commit twice |
| Replay the commits, and retract the originals on that branch | Chosen. `aborted-migration-N` does the same |

If the branch has further writes, they may depend on the originals, so the abort skips those as before.

That branch first ended in a commit of all uncommitted changes. The deliverable ones also stayed uncommitted, so
committing them and merging the branch counted an increment twice.

| Option | Outcome |
|---|---|
| Make the edited rows a carried commit that both branches have | Not built. The user would lose the net change of later edits, for rows that need no copy |
| Leave the edited rows out of that branch | Chosen. They belong to a live version |

The carried commits are on both branches with the same IDs. An abort can make one of them equivalent to edited rows, and
used to convert it. A commit that another branch has now stays carried.

## Rows that moved

The model test renamed a row at version 1, deleted it under its new content key, and then lost the rename to a forced
retirement. The delete found no row, and merged like a second delete. The same silence followed a rename that preceded
the upgrade or was part of a bulk commit, since the log has no relocation for either. With two rows that exchange their
keys, a write changed the wrong row.

| Option | Outcome |
|---|---|
| Treat the dependent commit as undeliverable too | Not built. It holds back that commit's other writes, and misses the moves by other clones |
| Report every write whose base row has changed | Not built. Updates of two different columns would conflict |
| Let the clone compute the relocations without the lost commit | Not built. `ours` could follow the row, but the other causes would still need a second mechanism |
| Judge by the writes that only one side has at the old version | Chosen. The log has the unseen ones, and a graft lists the keys and columns of the lost ones |

A delete that finds no row is a conflict unless those writes removed the row. Any other write is one if they changed a
column that the key derives from. A computed key can depend on any row, so there every change of the base row counts.
The list is in the graft because a branch can
be merged again after the user has deleted the commit. A bulk write has its own lineage, which a merge used to ignore
after a retirement.

The first version treated a reference to a rekeyed parent as a copy. When two parents exchanged their keys, a write then
changed the other parent's child. That stays undetected only if the two children are equal in every other cell.

## Wrong guesses

- *A write to a rekeyed row must be refused once its origin is retired.* That stranded the author of the rekey. The
  write is now accepted, and an unforced retirement waits for such a clone instead.
- *The reproductions cover the hints.* The model test found a new branch that starts at a retired version, whose push
  failed without any hint.
- *A clone cannot gain old work after it has upgraded.* The model test merged a pushed branch and deleted it before the
  next sync. A merge that brings in old commits now calls the remote.
- *Only unpushed commits can be undeliverable.* `merge origin/main` replaced the remote's own late commits with grafts,
  and their descendants conflicted. Such a merge now starts from the remote's rows, as a pull does. Unlike a pull, it
  leaves the check of the clone's own late commits to the next sync, so a retirement does not change when they conflict.
- *The winner of an `existence` conflict can always write its row again.* If an undeliverable commit had moved the row,
  that kept it under both keys. The lineage that names the other key is retired, so that side is now refused if the merged
  base lacks the row and has any row of that table which the side's own base lacks.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

With `--force`, such work becomes *undeliverable*. The next `sync` or `merge` that meets it copies the branch to
`retired-version-N`, where N is the newest retired version that it writes to, and fails once, with an error that lists the commits. Repeating the command delivers all other
commits. Uncommitted changes of a live version stay uncommitted, and merging that branch does not repeat them.
To recover an undeliverable commit, print its rows with `show COMMIT` and write them again. Then delete
that branch. `migrate abort` still replays the commits that it shares with the current branch,
unless it also has later commits that the current branch lacks.

If a branch lacks commits that the remote accepted at a retired version, `merge origin/main` takes them as a pull does,
without a merge commit. Until then, the merge of another branch that has them is refused. A branch that is first pushed
after the retirement starts on the remote after the last of those commits, and its next pull or merge takes them.

- After `remote retire-version`, a row that the next migration rekeyed or moved cannot always be traced to the retired version. If the author
  of a write or a reference lacked a commit of that version which may have moved the row, the write conflicts and cannot win.
  Choose the other side, and then repeat the write.
- A write or a reference to a copied row conflicts in the same way if its author had an undeliverable commit which may have made the migration select another source for that key.
  So does any write to a table in which a commit that release 0.2.0 has skipped may have changed a key.
- A resolution that decides on a write of a version cannot be delivered after that version is retired by force, and neither can a commit that reverts or moves a row which it has moved.
- A write at a retired version cannot be discarded or reverted. In a `cell` conflict, the winning value is written again, and the command lists the write that it supersedes as discarded.
  In any other conflict, choose that write's side and repeat yours. On a branch, the versions that `main` has retired count too.
