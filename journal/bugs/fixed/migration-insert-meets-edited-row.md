# A migration's insert took an edited row for its duplicate

## Who found it

The report on the project's journal, by a model.

## How it showed

`migration/migration_insert_ignored_for_edited_row`. The label `bug` was renamed to `defect` and kept its content key. `INSERT OR IGNORE` of
`bug` in a migration inserted nothing, and `REPLACE` overwrote `defect`. In `sql` both add a row.

## Cause

A step compared only the key with ordinal 0, and never the content of the row that holds it.

## Fix

The step uses the rule of `sql`: the duplicate is the row with equal content at any ordinal, and otherwise the new row takes the first free one.
A late change of an existing row also evaluates the group of its new content.

## Attempts that failed

None.

## Cost

An insert into a non-empty table with a content key scans a key range for each row instead of reading one key. It was not timed.

## Tests

`migrate/tests/migrate/edited_rows.rs` compares the rows and keys with those of `sql` after each of nine late changes.
