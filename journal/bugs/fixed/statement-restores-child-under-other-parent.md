# A resolving statement restores a child under another parent

## Who found it

The model tester of the merge guard. Its histories gave each row an immutable tag, and checked after each sync that some author had
given every child its present parent. They mixed `resolve --sql` with choices for single tables.

## How it showed

`merge/sql_after_choice_passes_child_to_other_parent`: they insert a comment, while we delete its issue and insert another with the same key.
A statement updates the comment's body, which leaves the conflict. `--ours` then discards the comment's insert, and that update conflicts.
A second update of the body completes the merge, with the comment under the new issue. Release 0.2.0 merged the two commits without a conflict.

## Cause

The second statement chose a side, after which the row was absent. [Carrying its result over](../../decisions/resolving-in-the-clone.md#statements) then inserted the row
again, as a write of the resolution, whose reference means the present parent.

## Fix

Statements that update a row are refused if their choice removes that row. The hint is to choose a side and repeat them.

## Attempts that failed

None was built.

## Cost

None.

## Tests

The script, and `update_does_not_bring_a_discarded_child_back_under_another_parent` in `crates/client/tests/client/sql_resolutions.rs`.
