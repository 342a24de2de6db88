# A store deletes a user's files in `pins`

## Who found it

A model that tested the latest fixes.

## How it showed

After `init --store data` and `gc`, an existing `data/pins/notes.txt` was gone.

## Cause

`--store` accepts a directory that has other files, and unknown files in `pins` are removed.

## Fix

A file in `pins` without another link is a dead pin only if it is a readable state file. `leases` had the same fault, and only a file with the
name of a lease is now taken for one.

## Attempts that failed

None.

## Cost

A damaged pin of format version 1 whose clone is deleted stays on disk, and keeps no chunks. A user's directory in `pins` is ignored.
A hard link or a `.path` file that is no pin still stops the collection with its name. It cannot be told from a damaged pin, whose clone may need any chunk.

## Tests

`collection_keeps_unrelated_files_among_pins_and_leases` in crates/store/tests/store/garbage_collection.rs, and the script clone/store_deletes_files_in_pins_directory.sh.
