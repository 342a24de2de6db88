# A cascade along two foreign keys into a primary key was refused

## Who found it

A tester of the migration fixes, a model.

## How it showed

`migration/overlapping_cascade_is_nondeterministic`: `UPDATE teams SET id = id + 100` was refused because `tasks.team`
"depends on other rows". `migration/published_cascade_becomes_irreproducible`: the same file, published by 0.1.0, was marked
irreproducible, so its late commits were undeliverable.

## Cause

The fix in `migration-cascade-applies-twice.md` added a `NOT EXISTS` to the second action, to omit the rows that the
first one had moved. The analysis took that subquery for a search among other rows, and marked the assigned key.

## Fix

The variations of an action come from its query without those terms. An omitted row already has the value that the action
would assign, which a separate step verifies, so the terms cannot change a value.

## Attempts that failed

None.

## Cost

One more analysis at compile time for such an action.

## Tests

`a_primary_key_column_may_follow_two_foreign_keys` in `migrate/tests/migrate/references.rs`.
