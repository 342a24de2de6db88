# A recent clone could not deliver commits that depend on lost rows

## Who found it

The operator report, by a model.

## How it showed

`remote/recover_conflict_rejects_ours`: only `resolve --theirs` continued, which discards an acknowledged update. The same
happened to the child of a lost parent.

## Cause

The conflict has no opposing write to undo, and the clone does not hold the rows of the older schema version in which it lies.

## Fix

For commits behind a graft, `ours` writes the named rows as the clone has them. A row of a version that the clone does not hold is
derived from its oldest base by undoing the writes in between, if the migrations only copy it. Otherwise the refusal names the
older clone.

## Attempts that failed

At first a supplied row silently won against a later version's write that had lowered a maximum. That is now a conflict, which
`ours` resolves in the next round.

## Cost

A column that a migration has dropped is NULL in a derived row, or has the value for rows from before it was added.

## Tests

`recent_clone_supplies_the_rows_that_its_commits_of_older_versions_depend_on` in `crates/client/tests/client/recovered_rows.rs`.
