# Open faults of recovery and availability

## Who found it

The operator and cluster reports and the testers, all models.

## How it showed

`lost_migration_cannot_be_aborted`: `migrate abort` refuses a migration that a restore has lost.
`recover_resurrects_deleted_values`: a recovered insert merges with a row whose delete is still lost.
`recover_conflict_rejects_ours`: only `resolve --theirs` continues. `check_on_merged_row_stalls_all_databases`: one slow `CHECK`
delays all pushes, by about 9 s in the script. `recover_fails_for_released_bulk_branch`: `push --recover` always fails with
`history_mismatch`.

## Cause

The abort trusts the clone's published version, and the clone no longer has the old version's rows. The insert saw no base row, so
it counts as concurrent. The `CHECK` runs in the pipeline that all databases share. The last cause is unknown.

## Fix

None of these is fixed.

## Attempts that failed

A conflict for the recovered insert passed its script, but was not completed and tested in time.

## Cost

None.

## Tests

Only the scripts, which fail.
