# `close()` in Python kept the clone's lock

## Who found it

The independent check of clients, by a model.

## How it showed

Other writers waited after `close()`, while the program held an earlier error of a script.

## Cause

`close()` only dropped its reference to the session, and the traceback had another.

## Fix

`close()` rolls back. It does not wait for an interrupted call that still uses the session.

## Attempts that failed

None.

## Cost

None.

## Tests

clone/python_close_keeps_lock_after_error.sh.
