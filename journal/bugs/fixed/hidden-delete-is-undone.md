# A choice undid a delete that no conflict had named

## Who found it

The token model, as property 3.

## How it showed

One clone deleted a comment. Another edited it and then deleted its issue. When that cascade lost, `resolve --ours` also undid the first delete.

## Cause

Without the cascade, the edit conflicts with the direct delete. That conflict counted as a dependency of the choice, so it was decided without being listed.

## Fix

It is listed next, and needs a choice of its own.

## Cost

One more `resolve`. `--on-conflict` decides it as before.

## Tests

`direct_delete_that_a_losing_cascade_had_hidden_needs_its_own_choice`.
