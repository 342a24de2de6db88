# Two rows became one although their transactions had computed the key

## Who found it

The independent check of merges, by a model.

## How it showed

Two clones inserted a row each, and one acknowledged row vanished. The key came from a `MERGE SUM` counter, from a later key update, or from `max(id) + 1`
in a table whose other columns all had merge rules.

## Cause

The only trace of a computed key was that the cells counted as read. That needs a cell without a rule, and was recorded only for a read of the same table.

## Fix

The insert itself is marked as [computed](../../decisions/computed-inserts.md).

## Attempts that failed

None.

## Cost

Equal concurrent inserts of these kinds conflict. The working set logs each such key, up to its limit of 4,096 keys for a table.

## Tests

merge/key_from_counter_table_fuses_rows.sh, merge/key_computed_by_update_fuses_rows.sh, merge/computed_keys_fuse_rows_with_merge_rules.sh,
crates/client/tests/client/computed_inserts.rs and the generator `acknowledged_upserts_and_appends_all_count`.
