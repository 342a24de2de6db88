# A key update in `resolve --sql` kept a reference that nobody wrote

## Who found it

The independent test of the fixes of merges, by a model.

## How it showed

One side updated an issue's project, and the other its milestone. Statements that changed the issue's key, or cascaded to it, left it with the milestone that both
columns name together. Without the key update, that is a `foreign_key` conflict.

## Cause

The statements rewrite the whole reference, and so become its author. They asked the guard whether the parent had been replaced, but not whether one author had
written the merged value.

## Fix

They ask both, through the function that the merge uses, and are refused unless they assign the reference.

## Cost

One more read of the child's writes, for a reference with several columns or a merge rule. Not timed.

## Tests

`merge/sql_key_update_keeps_mixed_reference`.
