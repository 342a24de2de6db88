# `migrate abort` failed, or replayed half of a resolution, when older commits conflicted

## Who found it

The migration report and the report on admitted bugs, by models.

## How it showed

- `migration/abort_fails_after_pull_over_dropped_column`: a pull merged two writes to a column that the unpublished migration drops. The abort
  then exited with 3, and once another migration had the number, no command delivered the commits.
- `migration/abort_replays_half_of_resolution`: a resolution that another branch also had was replayed without its increment, and that half was pushed.

## Cause

An abort had to end with everything that the clone had pulled, merged without a conflict. Where only the migration or a resolution made that
possible, it gave up or kept a part of the resolution.

## Fix

In that case the branch returns to its last own commit of an older version, and a branch keeps the whole state. The next sync pulls again
and reports the conflict. With that way out, a shared resolution with an increment is left out whole.

## Attempts that failed

None.

## Cost

In that case no commit of the aborted version is replayed, even if it fits.

## Tests

`a_conflict_that_only_the_migration_hid_returns_with_the_next_sync` in `client/tests/client/undo/aborts.rs`.
`abort_does_not_copy_the_increment_of_a_resolution_that_another_branch_has` asserted the half resolution. It now asserts that nothing of it is
replayed or pushed, and still that the increment counts once after both merges.
