# `ours` deleted another clone's row under a key that our row had left

## Who found it

The model tester of the core gave the lead, and a fuzzer reproduced it.

## How it showed

Two clones inserted different rows with one key, and one of them moved its row to a free key. `ours` then deleted the other row,
although nothing needed its key.

## Cause

A key update conflicts with every concurrent write to the old key, and a choice retracts the losing writes.

## Fix

If the moved row was inserted by its own side, and the other insert differs, `ours` writes the remaining row again and keeps both.

## Attempts that failed

None.

## Cost

That row is a write of the resolution, so its insert can no longer be reverted. `theirs` still retracts our row. Tables with a
content key, or with a reference in the primary key, are resolved as before.

## Tests

`ours_keeps_both_inserts_of_a_key_if_one_row_has_moved` in crates/client/tests/client/replaced_parents.rs, and the script
merge/ours_deletes_insert_at_vacated_key.sh.
