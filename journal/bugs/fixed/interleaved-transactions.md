# Two transactions committed a mixture of their assignments

## Who found it

The clients report, by a model.

## How it showed

`sql/snapshot_transactions_interleave_writes`. Two transactions assigned the same two rows. Both committed, and each row
had the value of another one.

## Cause

`COMMIT` compared only the rows in the transaction's difference with the clone's current rows. A row that is assigned
its present value is in no difference.

## Fix

A transaction that can be without the clone's lock lists the rows that it writes with their values at its start, and
`COMMIT` checks those too. That includes a row that is changed and changed back. `ROLLBACK TO` shortens the list.

## Attempts that failed

None. The ranges of the read set were rejected on paper: above 1,024 ranges they span the gaps, so a large transaction
would fail on rows that it never touched.

## Cost

A rewritten row takes one more lookup. Above a million unchanged rows the list ends and the transaction commits as a
serializable one. No format changes. The speed was not measured.

## Tests

`write_that_keeps_a_value_conflicts_with_a_concurrent_change` in the client crate.
