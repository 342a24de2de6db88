# `ours` never ended after a late cascade and a reinsert

## Who found it

A model tester of this round's fixes.

## How it showed

A cascade deleted an issue, which was inserted again after a migration. Another clone had pushed a comment on it. `sync --on-conflict ours`
did not end (`ours_never_ends_after_late_cascade_and_reinsert`).

## Cause

The automatic resolution restored the issue at the old version without its deleted project. The choice removed it, and the next round restored it again.

## Fix

A parent is restored automatically only if its own parents exist. Otherwise the comment's conflict is reported.

## Cost

A row whose parent was deleted and inserted again too is no longer restored automatically.

## Tests

`reinserted_row_is_not_restored_automatically_without_its_parent`.
