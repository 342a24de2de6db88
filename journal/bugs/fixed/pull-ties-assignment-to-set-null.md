# A pull tied a later assignment to a losing delete

## Who found it

The independent check of merges, by a model.

## How it showed

`merge/pull_ties_later_assignment_to_losing_delete`: a pull came between an uncommitted `SET NULL` action and a reassignment, which then lost with the delete.

## Cause

A commit stores its operations without the direction of their links. The pull rebuilt the log from it, and so did not mark the action.

## Fix

The replay links a cell that became NULL to the delete of its former parent, as an action. After `ON UPDATE CASCADE` and a pull, a later assignment
still loses with the key change, and is listed.

## Attempts that failed

Marking every such cell as an action, whatever its new value, changed the operations of a commit that was only replayed. Seed 88 of
`recorded_writes_follow_the_rows_however_the_statements_are_grouped` showed that: a child that two cascades had moved looked reassigned.

## Cost

None was measured.

## Tests

The script.
