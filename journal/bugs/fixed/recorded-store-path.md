# The recorded path of a shared store could be unusable

## Who found it

The clone and guards reports, by models.

## How it showed

`clone/moved_clone_loses_relative_store`: a clone with `--store ../store` lost its store when it was moved. `clone/non_utf8_store_path_panics`: a path that is not UTF-8 made `init` panic.

## Cause

The path was made absolute without resolving `..`, so it led through the clone. The state's encoding accepts only UTF-8 paths.

## Fix

A new clone resolves the path up to its last `..`, and refuses a path that is not UTF-8.

## Attempts that failed

None.

## Cost

None. Existing clones keep their recorded path.

## Tests

`storage/moved_stores.rs`.
