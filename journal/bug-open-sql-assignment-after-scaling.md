# `resolve --sql` assigns a wrong count after a migration that scales it

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`merge/sql_assignment_is_wrong_after_scaling_migration`: assigning 50 gives 545.

## Cause

`list_revealed_updates` returns the difference at the older version, not what the migration makes of it. The tester read this from the code.

## Fix

None yet.

## Attempts that failed

None were made.

## Cost

None.

## Tests

The scripts named above, which are expected failures.
