# A rename hid a rewrite from the merge of renumbered work

## Who found it

The tester of the core, a model.

## How it showed

The own migration renamed a table whose prices the other migration had multiplied by 100, and a price of 7 was copied among cents
(`migration/rename_hides_rewrite_from_renumbered_merge`).

## Cause

The older table was looked up by its new name. If there was none, nothing was checked.

## Fix

The older tables are those with the same ID or name, and all from which the own migration computes the table. The earlier migrations must leave
their cells and names as they are.

## Cost

The merge is also refused if the other migration rewrites an unrelated column of such a source.

## Tests

The script, and variants in `crates/client/tests/client/undo/aborts.rs`.
