# Edits before a cascading delete can become undeliverable

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it shows

`migration/edits_before_cascade_become_undeliverable`: a clone has uncommitted edits, among them a child's insert, and deletes that child's parent. It then applies a migration that touches none of these tables,
and the older version is retired by force. The sync reports the edits from before the delete as undeliverable. Before [the edits were divided](../fixed/child-of-transient-parent.md), it delivered them.

## Cause

Plain edits move to the new version if the migration keeps their tables' rows. A stashed commit stays at its version.

## What to try

The migration could record such stashed commits again at the new version, if they have no amendments and no branch shares them. Joining them with the later edits would lose the children again. It was not attempted.
