# A key update hid a change that reached its row from underneath

## Who found it

The testers of the fix for key updates, which are models.

## How it showed

`key_swap_after_backfill_takes_late_update` and `late_update_after_key_conversion_changes_other_row`: a late update changed another
row. `key_updates_across_key_conversion_duplicate_row`: one row stayed under two keys. A concurrent revert left the reverted value
under the new key.

## Cause

The rule compared writes to the same key bytes, and only those of cells that the migrations copy. It ignored amendments of updates.

## Fix

A key update copies its row, so it conflicts whenever the base row differs from the one that it had, or an update that it copied is
undone (`has_outdated_key_update`). A delete follows its origins to a late key update.

## Attempts that failed

None.

## Cost

A key update also conflicts with a late commit that changes only a computed cell of its row.

## Tests

`crates/client/tests/client/former_keys.rs`, the oracle, and the three scripts.
