# A recovery overwrote a renumbered row for the sake of a child

## Who found it

A model that tested the latest fixes of late commits.

## How it showed

The lost commits moved row 1 to key 3 and row 2 to key 1, and a newer part inserted a child of key 1. That part was recovered first, and
another child of key 1 was pushed. `theirs` in the older clone then lost the first row and duplicated the second.

## Cause

A regression of 26db450d, which judged each `reused_key` conflict alone. For the lost child it wrote the merged parent, and for the child
from after the restore it retracted the key updates beneath that write.

## Fix

The parent is written only if every `reused_key` conflict of the round qualifies. Otherwise the choice behaves as it did before 26db450d.

## Attempts that failed

None.

## Cost

If a round also has another `reused_key` conflict, [the earlier bug](recovery-retracts-key-update-for-child.md) can still leave a row
under both keys. That case has no test.

## Tests

`child_from_after_the_restore_does_not_overwrite_a_renumbered_row` in crates/client/tests/client/recovered_rows.rs, and the script
remote/recovery_with_newer_child_overwrites_renumbered_row.sh.
