# A restored sibling history passes for a descendant of the collected state

## Who found it

A variant of the script of [a backup with the collector's tag](second-restore-has-same-tag.md), written to test that fix.

## How it showed

A clone is restored in place from an older backup and written. While the collector of that write runs, `rsync --inplace` without `--delete` restores a newer backup that has no `collection-tag`.
The next write removes live segments. The [deferred removal](../../decisions/background-collection-only-adds.md) introduced this bug.

## Cause

The collector's tag survives the restore. The restored state has the same ID and no lower generation, which does not prove that it descends from the marked state.

## Fix

Descent is now recorded instead of inferred. After its scan, the collector reads the state once more, marks its references, and writes that state's generation and checksum into the tag.
A writer that replaces exactly the state of the tag moves the tag to its result. The list holds only for the state that the tag names. So that state was either marked, or
written from a marked one after the segments were sealed. A restored state never gets the tag, however often it is written afterwards.

The tests of the ID, the generation and the location are gone, and so is the deletion of the tag by a writer.

## Attempts that failed

The nonce in the tag helps only if the restore overwrites or deletes the file. All but the first of these were rejected without code:

| Option | Defect |
|---|---|
| Look for a running collection or a list after each write | It was built, and its one further file operation failed the test of the cost of a commit. A test before the write suffices, because a later collection waits for the writer |
| Require the marked state itself | A busy clone would never free a segment |
| Record a nonce in the clone's state when a write starts the collector | Two siblings of that state both have it. It also changes the state's format |
| Mark the store again in the write that removes the segments | That write would read the whole store |

## Cost

A write during a background collection reads and writes the tag, without a sync. If a writer is killed between its state and the tag,
the segments stay until the next collection, which is then due. Not timed.

## Tests

`storage/second_restore_without_tag_loses_rows`. `deferred_segments_are_removed_only_for_a_successor_of_the_marked_state` and `storage/writes_during_collection_keep_its_result` also require that a successor frees the space.
