# A restored sibling history passes for a descendant of the collected state

## Who found it

A variant of the script of [a backup with the collector's tag](../fixed/second-restore-has-same-tag.md), written to test that fix.

## How it showed

A clone is restored in place from an older backup and written. While the collector of that write runs, `rsync --inplace` without `--delete` restores a newer backup that has no `collection-tag`.
The next write removes live segments. The [deferred removal](../../decisions/background-collection-only-adds.md) introduced this bug.

## Cause

The collector's tag survives the restore. The restored state has the same ID and no lower generation, which does not prove that it descends from the marked state.

## Attempts that failed

The nonce in the tag helps only if the restore overwrites or deletes the file. Requiring the marked state itself was rejected without code, because a busy clone would never free a segment.
An untried fix is to record the nonce in the clone's state, which every restore overwrites.

## Tests

storage/second_restore_without_tag_loses_rows.sh is an expected failure.
