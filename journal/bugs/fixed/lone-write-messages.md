# The messages around a single write kept or missed the lock

## Who found it

The clients report, by a model.

## How it showed

`sql/failed_write_with_flush_keeps_lock` blocked all writers, and `sql/close_before_sync_serialization_failure` gave
`40001` for one statement.

## Cause

The server decides from the next message whether a write is alone. After an error it ignored the `Flush` that releases
the lock, and it took `Close` for a further statement.

## Fix

An error releases that lock at once, and the decision looks past `Close` messages.

## Attempts that failed

None.

## Cost

None.

## Tests

`failed_write_before_a_flush_releases_the_lock` and `lone_write_whose_portal_is_closed_never_conflicts` in the pgwire
crate.
