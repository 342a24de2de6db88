# A repeated `commit()` in Python confirmed a lost transaction

## Who found it

The independent check of the clients, by a model.

## How it showed

Programs for `sqlite3` repeat `commit()` after an `OperationalError`. The second call returned normally, and nothing was stored.

## Cause

The package sent no `COMMIT` outside a transaction, and so bypassed the library's check for a `COMMIT` that follows a failed one.

## Fix

It always sends the statement.

## Attempts that failed

None.

## Cost

None: the one native call that asked for the transaction's state is now that statement.

## Tests

`clone/python_repeated_commit_confirms_lost_transaction`.
