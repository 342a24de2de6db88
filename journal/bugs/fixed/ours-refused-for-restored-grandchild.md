# `ours` cannot delete a row whose grandchild a resolution has restored

Fixed by [the merge guard](../../decisions/merge-guard.md). The choice loop decides the dependent writes.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The model tester of the fixes for foreign key actions.

## How it showed

A resolution restored a comment with its vote. A clone that had not pulled it deleted the comment's author and the voter. Its `ours` was refused
with a `foreign_key` conflict of the vote (`ours_delete_is_refused_for_restored_grandchild`). Nothing is lost.

## Cause

Not diagnosed.

## Fix

None yet.

## Attempts that failed

None.

## Cost

None.

## Tests

Only the script, which fails.
