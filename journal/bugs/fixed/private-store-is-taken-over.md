# A clone or a backup took over another clone's private store

## Who found it

The model tester of the clients.

## How it showed

`clone --store OTHER/.anabranch/store` succeeded although that clone had a shared store. The new clone's `gc` then removed its unpushed commits.

## Cause

A private store has no pin, lease or mark, so it looked unused.

## Fix

The state file beside a store identifies it. `clone`, `init`, `gc` and `backup` refuse it. A registration also pins the clone in its private store, so that no other clone collects it after a move.

## Attempts that failed

The state file alone missed a moved store, as a model tester of the fix showed (`clone/gc_of_moved_private_store_removes_unpushed_commit`).

## Cost

None was measured.

## Tests

`private_store_of_a_clone_cannot_be_shared`, `stores_of_each_release_refuse_another_kind_of_owner` and `clone/gc_of_other_private_store_removes_unpushed_commit`.
