# `ours` never ends after a late cascade and a reinsert

## Who found it

A model that tested the latest fixes.

## How it showed

A cascade deleted an issue, which was inserted again after a migration. Another clone had pushed a comment on it. `sync --on-conflict ours`
did not end (`ours_never_ends_after_late_cascade_and_reinsert`).

## Cause

The automatic resolution restores the issue at the old version without its deleted project. The choice removes it, and the next round restores it again.

## Fix

A command records the hash of each choice with the resolutions before it. The rounds are deterministic, so a repeated hash is a cycle. The
choice is then refused with a conflict. Its hint names the other side, and a delete of the row with `resolve --sql`, which gives the rows that `ours` meant.

## Attempts that failed

`restore_parent` was limited to rows whose own parents exist. That passed the script and the tests of reinserted parents.
A model tester showed that a reload across a migration then conflicted falsely, and that `ours` dropped a pushed grandchild
(`reload_across_migration_drops_new_grandchild`). A loss is worse than the hang, so it was undone.

## Cost

One hash of the resolutions for each round. `ours` alone still cannot win that conflict.

## Tests

`choice_that_an_automatic_resolution_undoes_is_refused` and the scripts named above.
