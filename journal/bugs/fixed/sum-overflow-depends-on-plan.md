# A sum overflowed in some clones only

## Who found it

The report on admitted bugs, by a model.

## How it showed

`migration/sum_overflow_depends_on_plan`: clones failed with "integer overflow" on rows that the remote had migrated.

## Cause

SQLite's `sum` fails once a partial sum overflows, and the order of its input depends on the batch.

## Fix

Migrations use their own `sum` (`sql/src/sqlite/exact_sum.rs`), which adds integers in 128 bits. It repeats SQLite's floating-point
steps, so every result of a published migration stays.

## Attempts that failed

None.

## Cost

A migration can succeed where the same statement fails in `sql`. The speed was not measured.

## Tests

`sum_has_the_bits_of_sqlite_and_fails_only_if_the_total_overflows` compares 13,122 queries with SQLite.
`sum_fails_only_if_its_total_overflows` is in `migrate/tests/migrate/resources.rs`.
