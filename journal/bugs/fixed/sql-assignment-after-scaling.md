# `resolve --sql` assigned a wrong count after a migration that scales it

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`merge/sql_assignment_is_wrong_after_scaling_migration`: assigning 50 gave 545.

## Cause

An assignment is recorded as a difference, less the increments that the rejected delete had hidden. `list_revealed_updates` returned those
at the older version, not what the migration makes of them. It also missed a count that the migration computes from other rows.

## Fix

The increments of older versions are the difference between the base rows of the merge and of the winning side.

## Attempts that failed

None were made.

## Cost

None.

## Tests

`sql_assigns_a_counter_that_a_migration_computes_from_our_older_writes` in crates/client/tests/client/sql_resolutions.rs, and the script.
