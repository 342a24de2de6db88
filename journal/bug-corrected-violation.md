# A violation that a newer version had corrected was a conflict

## Who found it

The report on admitted issues (K27), by a model.

## How it showed

`corrected_violation_is_false_conflict`: a clone inserted a login that another clone had taken, migrated, and changed the login. Its sync
reported a UNIQUE conflict, which it does not without the migration.

## Cause

Constraints are checked at each version, and the old version lacks the correction.

## Fix

The old version takes the corrected value, or the delete, as a provisional write, like other obsolete conflicts. The newer version does
not count that value as a concurrent one, so a correction that read the cell merges too. A revert of the correction retracts the
provisional write, and the conflict returns.

## Attempts that failed

An ordinary resolving write was rejected on paper, because it would hide a revert of the correction. The first version that landed
also moved a delete to the old version if a migration had counted the row, so a counter that the user had decremented lost it twice.

## Cost

The sync pulls and adds a resolving commit. The conflict remains if the column has a `MERGE` rule, or if a migration in between reads it
or changes the row's key, since the corrected value could change what that migration derives.

## Tests

`crates/client/tests/client/corrected_conflicts.rs` and the script.
