# A choice undid late updates that had not moved the row

## Who found it

The command model, in seeds 1408, 1434, 1480 and 1645.

## How it showed

After `REKEY id FROM (name, title)`, an earlier choice gave an issue another key, and a new comment referred to the former one. Choosing the
comment's side retracted a late increment of the issue, or undid its revert. The conflict remained, and was then resolved in another way.
In seed 1480, undoing a move restored a reverted increment from before the `REKEY`.

## Cause

If a side had only one older update of the row, or if the search found none that changes the key, all of its older updates counted as the cause.
A retracted update counted as having lost to any older move, although it merges with one if it precedes the `REKEY`.

## Fix

For a `moved` conflict or an absent parent, a choice does not see the loser's older updates of columns that no migration in between reads.
That applies only if the loser has not inserted or deleted the row, and if the update belongs to no other conflict of the round. If nothing
else can be undone, the choice is refused, and `resolve --sql` can assign the reference.

## Attempts that failed

None.

## Cost

Such a choice lists the loser's writes to each conflicting row once more. A migration that copies the table reads all of its columns, so the
rule does not apply to it.

## Tests

`choice_for_a_child_of_a_moved_parent_keeps_older_updates_of_other_columns` and `undone_move_does_not_restore_a_reverted_update_from_before_the_rekey`.
