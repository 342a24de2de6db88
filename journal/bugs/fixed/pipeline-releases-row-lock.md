# A pipeline released the lock of `FOR UPDATE` after a second

## Who found it

The tester of the clients, a model.

## How it showed

Two transactions locked one row, both saw no lease, and both committed one.

## Cause

A pipeline that starts with a write takes the clone's lock provisionally. `FOR UPDATE` found it held and recorded nothing, so the timeout of the provisional lock released it.

## Fix

The transaction records that a statement has locked rows, and then keeps the lock until it ends.

## Attempts that failed

None.

## Cost

None.

## Tests

`sql/pipeline_releases_lock_of_for_update`.
