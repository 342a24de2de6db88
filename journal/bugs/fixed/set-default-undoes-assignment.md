# A losing delete undid an assignment beside its SET DEFAULT action

## Who found it

The tester of the core, a model.

## How it showed

`losing_delete_undoes_reassignment_under_set_default`: a commit gave an issue to bob and deleted ada. When the delete lost, the
issue returned to ada.

## Cause

Any new value of the reference counted as written by `SET DEFAULT`.

## Fix

The value must equal the column's default. A default that is not deterministic still matches any value.

## Attempts that failed

None.

## Cost

One evaluation of each such default for each undone commit. An assignment of the very value that the action writes still counts as
the action.

## Tests

`rejected_delete_undoes_only_the_defaults_that_it_wrote` and the script.
