# A resolving statement restores a child under another parent

## Who found it

The model tester of the merge guard. Its histories gave each row an immutable tag, and checked after each sync that some author had
given every child its present parent. They mixed `resolve --sql` with choices for single tables.

## How it showed

`merge/sql_after_choice_passes_child_to_other_parent`: they insert a comment, while we delete its issue and insert another with the same key.
A statement updates the comment's body, which leaves the conflict. `--ours` then discards the comment's insert, and that update conflicts.
A second update of the body completes the merge, with the comment under the new issue. Release 0.2.0 merged the two commits without a conflict.

## Cause

It was not traced. The second statement seems to insert the shown row again, with a reference that counts as assigned.

## Fix

None. Resolving the last conflict with `--ours` leaves no comment.

## Attempts that failed

None was built.

## Cost

None.

## Tests

The script, which is an expected failure.
