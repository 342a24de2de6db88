# The shell committed half of a transaction

## Who found it

The leads report, by a model.

## How it showed

`sql/shell_commits_after_unknown_statement`. After `UPDTAE`, `COMMIT` applied the other statements.

## Cause

An unknown verb fails while the input is split, before the connection sees a statement. `Connection::query` had the same
gap.

## Fix

Any error of the shell's statements or of `.read` fails the open transaction, and so does a parse error in
`Connection::query`.

## Attempts that failed

None.

## Cost

None.

## Tests

`a_misspelled_keyword_fails_the_transaction_of_the_shell` in the cli crate, and
`statement_that_cannot_be_parsed_fails_its_transaction` in the client crate.
