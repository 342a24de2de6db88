# `--ours` for an insert overwrote the row that had moved to its key

## Who found it

A model, with a script for another bug. Every table of the token model had a counter, which hid it.

## How it showed

One side changed the key of a row from 1 to 5, and the other inserted 5. After `--ours`, the moved row was under neither key.

## Cause

Without a counter, `--ours` wrote its cells over the other insert. The delete of the former key stayed.

## Fix

A losing key update is retracted, so its row returns to the former key. A quarter of the token model's histories now have no
counter.

## Attempts that failed

None.

## Cost

None known.

## Tests

`insert_that_wins_a_key_does_not_overwrite_the_row_that_moved_there`, and `undone_key_update_loses_row_to_later_delete` with
`CONTROL=1`.
