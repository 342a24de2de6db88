# A claim that assigned a constant to a counter was not guarded

## Who found it
The leads report, by a model.

## How it showed
Two claims of `SET n = 0` on a `MERGE SUM` cell of 5 were both acknowledged, and the cell became -5
(`claim_assigns_counter_from_stale_value`).

## Cause
The commit stores the difference from the old value, but a claim guarded only the columns that its SQL names.

## Fix
An assignment to a counter that is no increment counts as a read of that cell, also in an upsert or a row assignment. The second claim is
then stale, and runs again on the current value.

## Attempts that failed
Adding the column to the statement's reads alone had no effect, because a scan records only the columns that SQLite fetches. The executor
now records the cell too.

## Cost
Such a claim is repeated after any concurrent write to the counter. No format changed, and speed was not measured.

## Tests
`claim_that_assigns_a_constant_to_a_counter_leaves_that_constant` in `crates/client/tests/client/claims.rs`.
