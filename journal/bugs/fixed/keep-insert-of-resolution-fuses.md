# An insert of `resolve --sql` fused with an identical row

## Who found it

The tester of the core, a model.

## How it showed

Under `ON DUPLICATE KEEP`, a row that `resolve --sql` inserted and an identical concurrent insert became one row.

## Cause

Every write of a resolution had the kind of a write that repeats an existing row, and such writes are never separated.

## Fix

An insert into a `KEEP` table that no conflict names is recorded as an ordinary insert.

## Attempts that failed

None.

## Cost

If two branches resolve one conflict with the same such insert, their merge has two rows.

## Tests

`insert_of_an_sql_resolution_is_a_row_of_its_own_under_keep` in crates/client/tests/client/resolution_writes.rs, and the script
merge/keep_insert_of_sql_resolution_fuses.sh.
