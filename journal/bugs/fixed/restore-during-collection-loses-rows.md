# The write after a restore during a collection removed live rows

## Who found it

The [test of the fixes of stores](../../checks/testing-the-fixes-of-stores.md), by a model.

## How it showed

`rsync` restored a clone while its automatic collector ran. After a later write, reads failed with `missing` or `corrupt`. The build before the
[deferred removal](../../decisions/background-collection-only-adds.md) passes both scripts.

## Cause

`rsync` skips equal files, so the store kept its fingerprint. The other evidence against a restore had two gaps.

- The collector recorded the attributes of its new segments only at its end. By then `--delete` had removed one, or `--inplace` had overwritten it with an earlier part.
- `--inplace` keeps the clone's ID, so only the lower generation showed the restore. Writes before the collector's end raised it again.

## Fix

After it has recorded the attributes, the collector opens the directory again and reads each copied record from a segment that stays. It also writes its tag to a file
before it marks. A write that refuses that tag during the collection deletes the file, without which the list does not hold.

A second marking from the current roots was rejected without code, because a restore during that marking has the same effect.

## Cost

A background collection reads its copies and their originals once more. Each write tests one lock. Neither was timed.

## Tests

`storage/rsync_during_collection_loses_rows` and `storage/writes_after_restore_hide_it_from_collector`.
