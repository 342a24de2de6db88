# A copy could not delete or rekey an inherited uncommitted insert

## Who found it

[The test of the fixes of copies and lazy clones](../../checks/testing-the-fixes-of-copies-and-lazy-clones.md), by a model.

## How it showed

A clone was copied with uncommitted inserts, and the original pushed them. If the copy deleted one, the row stayed, without an error. If it changed the key of one and kept another,
the sync reported a repetition, and the remote then had the row under both keys.

## Cause

The copy stashes the inherited edits. An edit that undoes a stashed write retracts it, and a retraction names the copy's commit, not that of the original.
A stash without remaining writes was dropped altogether.

## Fix

A clone that finds that it may be a copy marks its stashed commits as inherited, by the message of the last one. It adds a commit without writes if they were stashed before the copy.
No edit retracts an inherited write, so the delete or the key change is an ordinary write, and merges as if the inserts had been committed before the copy.

The original cannot know of the copy, and still retracts its stashed writes. Its remaining edits now always take the ID of the retracted ones, and no longer only if the stash
is dropped. If the copy has pushed the insert, the new key is therefore reported with the repetition, and is not delivered.

| Option | Drawback |
|---|---|
| Keep the stash and its retraction | The sync reports a repetition, and the user must write the delete again |
| Redirect the retraction to the original's commit in the sync | That changes the ID of every later commit |
| Retract no stashed write in any clone | An edit that is undone after a migration or a cascade would conflict with other clones |
| Record the inherited commits in the working set | It raises that format |

## Attempts that failed

The first version let `migrate abort` reduce the inherited insert and its delete to their net change, which lost the delete again. Inherited commits now stay stashed there too.

## Cost

A reboot looks like a copy. An insert from before it and its delete after it are two writes, so the clone has uncommitted changes although `diff` shows none, and another clone's insert
of that key can conflict. A clone with stashed commits gains at most one more for each reboot. No format changes. Not timed.

If the original undoes its edits completely, the copy still delivers them, as after `reset --hard`. A `reset` in the copy rewrites the inherited commits and removes their mark,
so an insert and its delete then cancel out. `clone/copy_delivers_insert_that_original_has_deleted` and `clone/reset_in_copy_loses_delete_of_inherited_insert` are expected failures for these two cases.

## Tests

`clone/copy_cannot_delete_uncommitted_insert`, `clone/copy_rekeys_one_of_two_uncommitted_inserts`, `clone/copy_deletes_insert_that_migration_has_stashed`,
`clone/abort_in_copy_loses_delete_of_inherited_insert`, `clone/original_rekeys_insert_that_its_copy_has_pushed`, and `copy_deletes_and_rekeys_inherited_inserts_in_either_order_of_the_pushes` in `client/tests/client/sync/repeated_commits.rs`.
