# asyncpg's pools could not take a connection back

## Who found it

The clients report, by a model.

## How it showed

A pool sends `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL` on each release, which failed. It has
no script.

## Cause

The first three were unknown.

## Fix

`CLOSE ALL` closes the portals. The other two do nothing, because no session can hold an advisory lock or listen.

## Attempts that failed

None.

## Cost

None.

## Tests

`pool_can_reset_a_connection` in the pgwire crate.
