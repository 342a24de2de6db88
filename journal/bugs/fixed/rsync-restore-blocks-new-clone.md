# A new clone trusted a store that `rsync` had restored over newer files

## Who found it

The report on admitted faults (K24), by a model.

## How it showed

`clone/rsync_restore_blocks_new_clone`: the clone succeeded, and its reads failed with `missing`.

## Cause

`rsync` skips the unchanged file whose identity reveals a restore. It shortened a segment and left a newer reference to the chunks
at its end.

## Fix

The store has one empty generation file, which is renamed before each new reference. A restore over a newer reference therefore
leaves two, and the next new or re-registered clone verifies the store and drops its damaged mirrors.

## Attempts that failed

Verifying the mirror in every new clone was rejected without code, because it reads the whole store.

## Cost

One rename for each new reference, and one more listing of the store's directory in a registration. A copy that an earlier release
made has no generation file. A clone whose lease is newer than the copy still fails with `missing` until `verify --repair`.

## Tests

`new_clone_downloads_what_a_restore_of_only_the_changed_files_has_removed` in `crates/client/tests/client/copies.rs`.
