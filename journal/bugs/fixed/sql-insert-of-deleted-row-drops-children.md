# A row that `resolve --sql` inserts against a delete lacks its children

Fixed by [the merge guard](../../decisions/merge-guard.md). Writing a row with a key conflict first chooses the side that has it, which restores the whole operation.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The tester of the core, a model.

## How it showed

One clone deletes an issue, which cascades to its comment, and syncs. Another has updated the issue, and resolves the conflict with an
upsert. The issue returns without its comment. If the update was pushed first, the same upsert keeps the comment.

## Cause

From reading `apply_sql` in crates/client/src/merging/statements.rs: a row that the statements insert is written whole and never enters
`rejected_deletes`, so the delete and its cascade stand.

## Fix

None. `resolve --ours` restores the row with its children, and a later commit can update it.

## Attempts that failed

No code was written: the bug was found within the last hour of the work. Rejecting the delete for an inserted row would restore rows for the
user, and there was no time to test that. A refusal would also prevent the insert of a new row under that key.

## Cost

None.

## Tests

The script merge/sql_insert_of_deleted_row_drops_children.sh is an expected failure.
