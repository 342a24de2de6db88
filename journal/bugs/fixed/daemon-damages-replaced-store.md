# A fetch daemon wrote a dangling mirror into a store that had replaced its own

## Who found it

The clone report, by a model.

## How it showed

`clone/daemon_damages_replaced_store`: after `mv store old; mv backup store`, syncs failed with `missing` until a repair.

## Cause

The daemon appended to an open segment of the old store, and then wrote the reference by path into the new one.

## Fix

Writing a reference checks the store's identity between opening the file and writing it. The daemon opens the new store after that error.

## Attempts that failed

None.

## Cost

Two `stat` calls for each reference that is written. Not measured.

## Tests

`storage/moved_stores.rs`.
