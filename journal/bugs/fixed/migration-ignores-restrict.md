# A migration's DELETE ignored ON DELETE RESTRICT

## Who found it

The migration report, by a model, with its foreign key fuzzer.

## How it showed

`migration/migration_ignores_delete_restrict`. `DELETE FROM projects` was refused by `sql` and by SQLite. In a migration it
succeeded, and deleted the protected invoices through a second, cascading foreign key.

## Cause

The compiler treated `RESTRICT` as `NO ACTION`, which is verified after all cascades.

## Fix

A step directly after each deletion rejects its restricted children. A child table that a sibling cascade reaches without passing
the deleted parent is still verified at the end.

## Attempts that failed

The first design had no such exception. On paper it refused `DELETE FROM teams` where both users and issues cascade from teams
and an issue's author is restricted. `sql` accepts that, and published files of that shape would have become irreproducible.

## Cost

One more scan of the child table, only if the parent also has another action. It was not timed.

## Tests

`restrict_applies_before_a_cascade_removes_the_child` and `restrict_allows_a_child_that_a_sibling_cascade_deletes` in
`migrate/tests/migrate/references.rs`.
