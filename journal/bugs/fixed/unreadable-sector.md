# An unreadable sector was not repaired

## Who found it

The cluster report, by a model.

## How it showed

`remote/unreadable_sector_is_not_repaired`. Every push that needed one chunk failed with `unavailable`, although both
followers had it.

## Cause

A read that fails with `EIO` was an I/O error, and only missing and corrupt chunks are repaired.

## Fix

The store reports a record whose read fails with `EIO` as corrupt. Other I/O errors stay what they are.

## Attempts that failed

None.

## Cost

None. An unreadable sector of an index or of the Raft log is not covered.

## Tests

The script, which injects the error into `pread`.
