# A cursor saw the writes after it was opened

## Who found it

The clients report, by a model.

## How it showed

`sql/bound_portal_sees_later_writes`.

## Cause

The query took its snapshot at its first `Execute`, not at `Bind`.

## Fix

Before a statement changes the transaction's rows, each query that is bound but has not started gets a fork of the
transaction.

## Attempts that failed

None.

## Cost

None for a portal that runs before the next write. No format changes. The speed was not measured.

## Tests

`portal_returns_the_rows_from_when_it_was_bound` in the pgwire crate.
