# A choice deleted a child that `resolve --sql` had moved

## Who found it

A model that tested the merge core through the command line.

## How it showed

Both sides inserted one issue ID. The user copied ours to another ID and moved its comment with `resolve --sql`. Then `resolve --theirs`
deleted the comment.

## Cause

The children of a losing row were sought in the losing side's rows, which lack the writes of the resolution.

## Fix

A child stays if the resolution has written it and it no longer refers to the losing row.

## Attempts that failed

None.

## Cost

None is known.

## Tests

`choice_keeps_a_child_that_a_statement_has_moved`, and the script `merge/theirs_deletes_child_that_sql_resolution_moved`.
