# Scripts and large pushes that a switch held took all pending slots

## Who found it

A model that tested [the bound on held pushes](held-pushes-refuse-other-databases.md).

## How it showed

With `max_pending_push_count = 8`, eight scripts or eight pushes of 100 rows waited for the switch to a recomputed migration. The leader refused the sync of another database as overloaded.
The manual promises such pushes a quarter of the slots.

## Cause

Only the pushes of up to 64 rows took one of those slots. Larger ones wait in a queue of preparations, and scripts wait for the branch's lock themselves.

## Fix

Both take one if the lock is held or awaited when they arrive. Late pushes keep their own bound.

## Attempts that failed

None.

## Cost

Beyond 2,048 held requests, further scripts and large pushes are answered `Busy`. Requests that were already queued when the switch began are not counted.

## Tests

`remote/held_scripts_and_large_pushes_refuse_other_databases`, which fails without the fix.
