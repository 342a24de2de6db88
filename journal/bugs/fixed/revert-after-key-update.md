# A revert restored a reference to another row, or left values that a key update had copied

## Who found it

The [token model](../../decisions/model-test.md#the-token-model), in seeds 165, 624 and 1586.

## How it showed

- The revert of a delete or an update restored a reference whose key had passed to another row
  (`revert_restores_reference_to_other_parent`).
- A revert succeeded with nothing to undo, and the values of its commit stayed.

## Cause

A deleted or overwritten reference follows no key update, and no resolution looks at it. The writes of the second case had been
retracted, but a key update had copied them.

## Fix

`revert` follows the row that has each restored key back through the key updates that the reverted commit lacked, and is refused
unless that is the same row. It is also refused while a key update has a copy of a retracted write.

## Attempts that failed

None.

## Cost

One lookup for each distinct parent of the restored references, unless the commit is the newest and has no concurrent one. This
was not measured.

## Tests

The script, and the tests of reverts in `crates/client/tests/client/undone_key_updates.rs`.
