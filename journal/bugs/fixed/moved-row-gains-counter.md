# A moved row gained the counter of the insert that it defeated

## Who found it

The token model.

## How it showed

A late commit moved a row to a key that a migration converts, and a newer commit inserted the converted key. After `ours`, our row had the sum of both counters.

## Cause

Across a conversion of keys the counters do not conflict, so `ours` overwrote the other cells and left the losing insert in effect.

## Fix

The losing insert is retracted if the winning write is a key update of an older version.

## Attempts that failed

None.

## Cost

None. The counters still add up if no other cell conflicts.

## Tests

`moved_row_gains_counter_across_migration` in `model/tokens/fixed_bugs`, and the script merge/ours_adds_counter_of_losing_insert_to_moved_row.
