# `SELECT ... FOR UPDATE` in Python excluded no writer

## Who found it

The independent check of the clients, by a model.

## How it showed

Inside `with connection:`, a locking query and then an `UPDATE` lost a concurrent update without an error.

## Cause

Only DML and DDL began the implicit transaction, so the query was a transaction of its own and released the lock at once.

## Fix

A statement that locks rows begins the transaction too, unless the connection has `autocommit`.

## Attempts that failed

None.

## Cost

Such a program must now end that transaction before `sync`, as after a write.

## Tests

`clone/python_for_update_takes_no_lock`.
