# Foreign key actions attached children to another parent

## Who found it

The clients report and the migration report, by models. The leads report has the dependence on the size of a `DELETE`.

## How it showed

`sql/cascade_moves_child_twice`, `sql/update_or_replace_reparents_children`, and the `sql` half of
`migration/update_cascade_applies_twice`.

Reading the code for the same mistake gave two more cases: a composite key whose columns follow two foreign keys, and
`SET tenant = tenant + 1` on a table that refers to itself through that column.

## Cause

Each round found children by their current cells. While keys shift, one value is the old key of one parent and the new
key of another, so a child that had moved was moved again. Likewise, the delete of a row that the statement had updated
looked for children under the new key.

`RESTRICT` was a round like any other, so an earlier cascade could remove the child that should have refused the
statement.

## Fix

A child belongs to the parent that it referred to before the statement. `RowOrigins` keeps the original cells of the
rows that an action can meet again, and the pending changes of one parent are combined under its original key. A cascade
assigns only the cells in which the parent changed, and fails if another one has given the cell a different value.

A cell that the statement assigns itself keeps that value if a parent has it. Otherwise it follows the parent that had
it, as in SQLite. `RESTRICT` is checked for the statement's own rows before any action. A large `DELETE` runs actions
early only where that cannot change the result.

## Attempts that failed

The first fix applied `SET NULL` to a child that a cascade had already moved with the same parent, which erased its
tenant (`cascade_then_set_null_clears_tenant`, by an independent tester, a model).

Searching the statement's starting snapshot was rejected on paper: it still needs a map of moved keys, and an upsert
would need a snapshot for each row.

## Cost

Memory grows with the updated rows of tables that actions reach on several paths, and with the deleted parents of a
cycle of tables. No format changes. The speed was not measured.

## Tests

The tests of `crates/sql/tests/sql/foreign_keys.rs` from `column_that_two_foreign_keys_share_moves_once` on.
