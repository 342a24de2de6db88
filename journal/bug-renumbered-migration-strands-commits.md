# Commits on a renumbered migration could not be merged

## Who found it

The migration report, by a model.

## How it showed

`migration/renumbered_migration_strands_commits`: after an abort and a new number for the file, `merge aborted-migration-2` was refused for good.

## Cause

A commit names the chain of migrations that it was written on, and the IDs of tables and columns differ between the two chains.

## Fix

`merge` recognizes a branch whose last migration the current branch has under a later number (`merging/stages/branch/renumbered.rs`). Older
commits merge as usual. Grafts replace those of that version, and one new commit makes their net change, with tables and columns matched by
name. It is merged by the rules of local tables. The grafts tell a later merge which changes it must not repeat.

If another migration reads or rewrites a changed table, the writes would have to pass through a migration that precedes their own. That merge
is refused, with the hint to write the rows again.

## Attempts that failed

The first version looked for the original commits to find what was merged. A graft does not count as its commit, so a second merge after a
further commit would have repeated the increments.

## Cost

The commits lose their messages and their reads. `branch -d` still counts them as unmerged.

## Tests

`client/tests/client/migrations/renumbering.rs`.
