# `resolve --sql` could not resolve two updates of one key

## Who found it

The testers of the fix for key updates, which are models.

## How it showed

Two clones gave one row different keys. A DELETE of one of them left the conflict in place.

## Cause

The conflict names the former key, which neither side has, so no statement wrote it.

## Fix

Such conflicts are resolved if the statements delete, for each of them, a row of that table which only one side has.

## Attempts that failed

None.

## Cost

None.

## Tests

`crates/client/tests/client/former_keys.rs`.
