# A key update that was uncommitted during the upgrade from f550863 left two rows

## Who found it

The independent check of the operator's tools, by a model.

## How it showed

When the key update lost a conflict, only the delete of the former key was discarded.

## Cause

That build marked the new key by logging the changed key columns as read. Only its mark of the former key was converted.

## Fix

When such a log is recorded, a new row with a key column logged as read is a part of the key changes of its table.

## Cost

None for other logs.

## Tests

The script release/uncommitted_key_update_of_intermediate_build_repeats_row.sh.
