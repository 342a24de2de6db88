# `BEGIN IMMEDIATE` took no lock

## Who found it

The independent check of clients, by a model.

## How it showed

Two transactions that began with it both passed the check of a limit, which SQLite prevents.

## Cause

The parser ignored `IMMEDIATE` and `EXCLUSIVE`.

## Fix

Both take the clone's lock until the transaction ends, as `FOR UPDATE` does. A read-only transaction and a claim take none.

## Attempts that failed

None. Treating them as `SERIALIZABLE` would fail a `COMMIT` that a program for SQLite does not repeat.

## Cost

Other writers wait for such a transaction.

## Tests

sql/begin_immediate_takes_no_lock.sh.
