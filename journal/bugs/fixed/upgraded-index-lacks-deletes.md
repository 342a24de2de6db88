# An upgraded node missed the reinsert of a parent

## Who found it

The model tester of the operator's tools.

## How it showed

f550863 accepted the delete of a parent and the insert of another row under its key. After the upgrade, a concurrent child passed to the new row without a conflict.

## Cause

This release looks for such rows only in tables for which the write index has a record of a delete. The index in a checkpoint or a backup of f550863
has no such records, nor those of key changes and amendments. A node that replayed its Raft log instead had them, so nodes could disagree.

## Fix

A node derives the index from the log when it loads a database of format version 2. A restore does that before it submits its command.
The deletes of 0.1.0 merge by its own rules, so its index is kept.

## Attempts that failed

None.

## Cost

The first start after the upgrade, and the restore of such a backup, read the whole log and need space for a second index. The time was not measured.
If the log is damaged, the node logs an error and keeps the old index. The excerpts that f550863 stored in the logs of clones are not derived again.

## Tests

The two `child_conflicts_with_the_reinsert_of_its_parent` tests in `crates/cli/tests/cli/released_history.rs`, on an archive that f550863 wrote.
