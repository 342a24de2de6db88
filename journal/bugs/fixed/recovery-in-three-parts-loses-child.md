# A recovery in three parts lost the child of a moved parent

## Who found it

A model tester of the fixes.

## How it showed

In the order newest, oldest, middle, a child of the oldest part was lost if a migration followed the key update of its parent.

## Cause

Not determined.

## Fix

The script failed in five of five runs at cb377bc5, and passed in five of five at 95f4e386. Two fixes of recovered rows lie between, 26db450d and 6eaa73dc.
They were not bisected.

## Attempts that failed

None.

## Cost

None.

## Tests

`remote/recovery_in_three_parts_loses_child_of_moved_parent`.
