# Open faults of recovery and availability

## Who found it

The operator and cluster reports and the testers, all models.

## How it showed

- `lost_migration_cannot_be_aborted`: `migrate --abort` refuses a migration that a restore has lost.
- `recover_resurrects_deleted_values`: a recovered insert merges with a row whose delete is still lost.
- `recover_conflict_rejects_ours`: only `resolve --theirs` continues.
- `check_on_merged_row_stalls_all_databases`: one slow `CHECK` delays all pushes, by about 9 s in the script.
- `graft_makes_ordinary_maximum_conflict`: a false conflict after a graft.
- `listen_address_invalidates_witness`: a node with that setting loses its witness at the upgrade from f550863.

## Cause

The abort trusts the clone's published version, and the clone no longer has the old version's rows. The insert saw no
base row, so it counts as concurrent. The `CHECK` runs in the pipeline that all databases share. Nothing tells a lost
ancestor from a concurrent commit. The witness's name now includes `listen_address`.

## Fix

None of these is fixed. Upgrade a cluster whose nodes set `listen_address` while all voters are up.

## Attempts that failed

A conflict for the recovered insert passed its script, but was not completed and tested in time. Reading the witness
under its old name was rejected: the stale file could later prove an old log current.

## Cost

None.

## Tests

Only the scripts, which fail.
