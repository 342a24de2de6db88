# A migration's ON UPDATE CASCADE moved a row twice

## Who found it

The migration report, by a model.

## How it showed

`migration/update_cascade_applies_twice`. `tasks.team` follows `teams.id` directly and through `projects (team, number)`.
After `UPDATE teams SET id = id - 1` in a migration, green's task belonged to red. Every clone agreed on the wrong rows.

## Cause

Each action joined its map of old and new keys with the child's current cells. The first action had already changed the
shared column, so the second took a new value for an old one.

## Fix

An action skips the rows whose shared columns an earlier action of the statement has changed. Those rows can be recognized
without a copy of the table: the parents' new keys are unique, so a child that holds the new key of a changed parent was
moved there. A further step maps such a row back to its old key, and fails the migration if the second action would have
given it other cells than it has (`compile/update_cascade.rs`).

The writing steps are the same as before, so the stored lineage of a published migration stays valid, and its late commits
get the right rows too. The domain of the plan hash changed, so each node computes its live migrations once more. Only one
whose stored result was wrong becomes irreproducible.

## Attempts that failed

None was built. Two were rejected on paper. Refusing every file that reaches a column twice would refuse
`SET id = id + 100` in the usual multi-tenant schema, which was correct, and would leave late commits of published files
wrong. Applying all actions in one step changes the lineage map, which makes correct published migrations irreproducible.

## Cost

Only a statement with such overlapping keys gets a hidden index and a verification step. After an upgrade from an earlier
release, each live migration is computed once more on each node. Neither was timed.

## Tests

`a_column_of_two_foreign_keys_follows_its_parent_once` and `two_actions_that_disagree_about_a_row_fail` in
`migrate/tests/migrate/references.rs`. The executor of `sql` had the same fault, with its own fix.
