# `COMMIT` succeeded for a transaction that was gone

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`repeated_commit_confirms_lost_transaction` and `library_commit_confirms_failed_transaction`.

## Cause

`COMMIT` ends its transaction in any case, and was `Ok` both without one and for a failed one. After a lock timeout, the
hint said to repeat the command.

## Fix

That timeout is `Error::Serialization`, whose hint is to repeat the transaction. `COMMIT` fails for a failed
transaction, and directly after a `COMMIT` that failed. `serve` still answers the first with the tag `ROLLBACK`, as
PostgreSQL does.

## Attempts that failed

None.

## Cost

A program that ends a failed transaction with `COMMIT` now gets an error.

## Tests

`commit_that_timed_out_is_not_confirmed_by_its_repetition` and `statement_that_cannot_be_parsed_fails_its_transaction`
in the client crate.
