# A clone or a backup took over another clone's private store

## Who found it

The model tester of the clients.

## How it showed

`clone --store OTHER/.anabranch/store` succeeded although that clone had a shared store. The new clone's `gc` then removed its unpushed commits.

## Cause

A private store has no pin, lease or mark, so it looked unused.

## Fix

The state file beside a store identifies it. `clone`, `init`, `gc` and `backup` refuse it. A private store that was moved out of its clone is recognized only through its link.

## Attempts that failed

None.

## Cost

None was measured.

## Tests

`private_store_of_a_clone_cannot_be_shared`, `stores_of_each_release_refuse_another_kind_of_owner` and `clone/gc_of_other_private_store_removes_unpushed_commit`.
