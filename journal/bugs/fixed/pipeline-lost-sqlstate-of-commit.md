# psycopg lost the SQLSTATE of a pipeline's commit

## Who found it

The independent test of an earlier fix, by a model.

## How it showed

`executemany` in autocommit mode raised an error without an SQLSTATE instead of `08007`, although its rows were committed.

## Cause

A pipeline committed at `Sync`, after its last `CommandComplete`. psycopg has no statement for an error there.

## Fix

If `Sync` follows an `Execute`, the implicit transaction ends before that `CommandComplete`, as it does in a simple query.

## Attempts that failed

None.

## Cost

The server reads the next message before it completes a statement of a pipeline. A client that sends `Flush` before `Sync` still gets the error at `Sync`.

## Tests

clone/executemany_loses_sqlstate_of_commit.sh.
