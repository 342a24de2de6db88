# `gc` failed after a successful repair

## Who found it

The model tester of the clients.

## How it showed

After `verify --repair`, `gc` failed with `corrupt` in every clone of the store, and its hint was to repair again.

## Cause

A migration had copied unpushed rows into the shared store. The repair left that damaged copy, because the private store had an intact one.

## Fix

The repair replaces each such copy.

## Attempts that failed

None.

## Cost

A repair reads the clone's chunks in the shared store at least once more.

## Tests

`repair_replaces_the_shared_copy_of_unpushed_rows_so_that_the_store_can_be_collected` and `clone/gc_fails_after_successful_repair`.
