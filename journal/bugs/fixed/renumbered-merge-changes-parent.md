# The merge of renumbered work gave a child another parent

## Who found it

The tester of the core, a model.

## How it showed

A grant was written for Bob. Another clone deleted him and gave his key to Cy, who got the grant
(`migration/renumbered_merge_gives_child_to_other_parent`). A key swap by a commit or by the other migration did the same.

## Cause

The copy compared only the written rows, and only by their values. It descends from the whole current branch, so the merge sees no concurrent write.

## Fix

`upgrade/renumbered/identities.rs` proves each parent of a written reference. Every migration in between must have left it under its key, its
referenced cells must be equal, and no commit that the source lacks may have inserted, deleted or moved a row with that key. The last test applies to the written rows too.
For those, an update of a written cell counts as well, even if its value is the earlier one. The tester's differential generator showed that case after the first fix.
If the own migration derives the keys of the parents, or the clone lacks the log back to the fork, all cells of the parent must be equal.

## Cost

The merge reads the log since the fork twice, and looks up each distinct parent. It was not timed. A cell edit of a parent whose key the own migration derived now refuses the merge.
Without the log, a parent that was replaced by a row with equal cells is not detected.

## Tests

The script, and variants in `crates/client/tests/client/undo/aborts.rs`.
