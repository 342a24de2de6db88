# Commits on a renumbered migration could not be merged

## Who found it

The migration report, by a model.

## How it showed

`migration/renumbered_migration_strands_commits`: after an abort and a new number for the file, `merge aborted-migration-2` was refused for good.

## Cause

A commit names the chain of migrations that it was written on, and the IDs of tables and columns differ between the two chains.

## Fix

`merge` copies the net change into one ordinary commit, but only where that means the same: the commits are plain edits, each written row is still as its author saw it, and no
other migration reads or rewrites its table. Every written cell counts as read. No graft is added, so a reset leaves nothing behind. The copy
[names its originals](renumbered-work-applies-twice.md), which makes a second merge a no-op. In every other case the merge is refused, and `show` prints the rows to write again.

## Attempts that failed

`merge` replaced the commits of that version by grafts, and made their net change in one new commit, with tables and columns matched by
name. That was built and then undone, because the tester of the core, a model, showed three ways in which it gave wrong rows without an error:

- The net change had no reads and no key updates, so a concurrent increment was lost, or a write landed on another row
  (`renumbered_merge_forgets_reads_and_key_updates`).
- `reset` dropped the grafts and kept the change, which a second merge repeated (`renumbered_merge_repeats_after_reset`).
- `reset --hard HEAD~1` dropped the change and kept the grafts, so no later merge made it (`renumbered_merge_is_skipped_after_hard_reset`).

## Cost

The originals become one commit. Key updates, deletes of referenced rows and bulk writes are copied only in a table that the migration left empty.
All its rows are the author's own, so the net change is a set of inserts. That covers an import into a new table, whose rows nobody could write again from `show`.

## Tests

The script, the three above, and four tests in `crates/client/tests/client/undo/aborts.rs`.
