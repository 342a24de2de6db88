# An action of one foreign key exempted a child's other reference

## Who found it

The independent test of the fixes of merges, by a model.

## How it showed

`resolve --sql` renamed one of two users with the login `sam` and also changed its primary key. A grant referred to that user by both. Its ID followed by
`ON UPDATE CASCADE`, and its login passed to the other user without an error.

## Cause

A reference counts as assigned if an action has changed it and a statement has set it back. The check asked only whether any action of the parent's table had
reached the child.

## Fix

The action must be one of that foreign key: its parent had the referring values and has lost them, and the key has an action for that event.

## Cost

A few row reads for each child that an action has reached. Not timed.

## Tests

`merge/sql_action_hides_other_reference`.
