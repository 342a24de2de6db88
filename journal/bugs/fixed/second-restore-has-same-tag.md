# A backup had the tag of the running collection

## Who found it

The [test of the testers' fixes](../../checks/testing-the-fixes-of-testers.md), by a model.

## How it showed

A clone was restored in place from an older backup and written. While the collector of that write ran, it was restored from a newer backup. The next write removed live segments, and reads failed with `missing`. The build before the [deferred removal](../../decisions/background-collection-only-adds.md) passes.

## Cause

The tag held only the clone's ID and generation. Both histories had reached the same pair, so the restored `collection-tag` equalled the collector's.

## Fix

The tag also holds a nonce. A backup [without a tag](restore-of-sibling-without-tag.md) needed another fix.

## Attempts that failed

None was built.

## Cost

The tag is up to 10 bytes longer.

## Tests

`storage/second_restore_during_collection_loses_rows`, which fails without the nonce.
