# Neither side could win against a retired cascade

## Who found it

The tester of the core, a model.

## How it showed

`migration/retired_cascade_refuses_both_sides`: our update of a child conflicted with a cascading delete at a retired version. `ours` was
refused, and so was `theirs`, which its hint names.

## Cause

`ours` wrote the child again and then met a foreign key conflict, since the parent's delete cannot be undone. The stopped merge kept that
write. `theirs` looked only for writes of our commits to the reference, and found none.

## Fix

A winner that lacks the child removes the resolution's insert of it, and undoes the loser's writes to it.

## Attempts that failed

Discarding all choices of a refused command was rejected on paper. The hint would then give the other side the conflicts that were decided.

## Cost

None.

## Tests

`hints_work_after_ours_is_refused_against_a_retired_cascade` in `crates/client/tests/client/retired_writes.rs`, and the script.
