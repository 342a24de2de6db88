# `RETURNING` computed a random common table again

## Who found it

The tester of the clients, a model.

## How it showed

An `UPDATE` stored a token from a common table with `randomblob()`, and `RETURNING` read another token from that table.

## Cause

The selection, each upsert and `RETURNING` are separate SQLite statements. The last two run for each row.

## Fix

`RETURNING` and `ON CONFLICT` are refused if they read a common table of the statement that calls `random()` or `randomblob()`, also through another one.
The error says to read the written column, or that of `excluded`.

## Attempts that failed

None.

## Cost

A call inside a view is not always noticed.

## Tests

`returning_and_upserts_do_not_compute_a_random_common_table_again` in crates/sql/tests/sql/dml.rs, and the script
sql/returning_evaluates_common_table_again.sh.
