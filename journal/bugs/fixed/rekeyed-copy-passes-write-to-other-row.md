# An update passed to another row behind a copy and a `REKEY`

## Who found it

The independent check of migrations and rollouts, by a model.

## How it showed

`migration/rekeyed_copy_passes_update_to_other_row`: a late commit gave a login to a new user, who got the concurrent `SET role = 'admin'` of the first.

## Cause

For a copy without lineage, the guard watched only the inputs of the key that the `INSERT` gave it. A later step of the file derived the final key
from other cells.

## Fix

If a later step can decide which row has a key, all of its inputs are traced back through the copy. The candidates are those of the final key, so
a rename of another user still merges. [The decision](../../decisions/identity-fails-closed.md) has the options.

## Attempts that failed

None.

## Cost

The guard reads the changes of more columns for such a table. No format changes. It was not timed.

## Tests

The script, `rekeyed_copy_conflicts_only_with_changes_of_its_own_candidates`, and the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs).
