# `serve` loses commits after only `segments` was moved

## Who found it

A model that tested the latest fixes.

## How it showed

The `segments` directory of a clone's store was moved to another file system while `serve` was idle. Its next large commit was confirmed and lost.

## Cause

[The check for a moved store](bug-moved-store-loses-commits.md) looks only at the control file.

## Fix

None yet.

## Attempts that failed

None. It was found shortly before the release.

## Cost

None.

## Tests

The script clone/serve_writes_to_moved_segments_directory.sh, which is an expected failure.
