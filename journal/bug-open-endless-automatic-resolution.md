# `ours` never ends after a late cascade and a reinsert

## Who found it

A model tester of this round's fixes.

## How it showed

A cascade deleted an issue, which was inserted again after a migration. Another clone had pushed a comment on it. `sync --on-conflict ours`
did not end (`ours_never_ends_after_late_cascade_and_reinsert`).

## Cause

The automatic resolution restores the issue at the old version without its deleted project. The choice probably removes it, and the next round restores it again.

## Fix

None yet.

## Attempts

`restore_parent` was limited to rows whose own parents exist. That passed the script and the tests of reinserted parents.
A model tester showed that a reload across a migration then conflicted falsely, and that `ours` dropped a pushed grandchild
(`reload_across_migration_drops_new_grandchild`). A loss is worse than the hang, so it was undone.

## Cost

None.

## Tests

Only the scripts named above, which fail.
