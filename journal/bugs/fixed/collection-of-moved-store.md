# A collection freed the commits of a clone whose store was moved

## Who found it

The clone report, by a model.

## How it showed

`clone/gc_of_moved_store_removes_unpushed_commit`: another clone shared the store at its new path, and its `gc` removed the owner's unpushed commit.

## Cause

An own store has only the relative pin `../state`. From the new path it does not resolve, which counted as a deleted clone.

## Fix

A clone refuses to collect a shared store whose owner's pin does not resolve. The owner reaches the store through its link and collects it for all. The error says which file to remove if there is no owner any more.

## Attempts that failed

None. A lease or a hold was rejected on paper: both expire, and unpushed work cannot be downloaded again.

## Cost

Such a store is collected only when its owner writes or runs `gc`.

## Tests

`storage/moved_stores.rs`.
