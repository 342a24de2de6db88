# Undoing a swap of keys changed rows that no conflict named

## Who found it

The [token model](../../decisions/model-test.md#the-token-model), in seeds 691 and 744.

## How it showed

- One commit swapped the keys of two issues and of their projects. When the swap of the issues lost, they returned with their former
  references, which now led to each other's project (`undone_key_swap_changes_parent`).
- `--ours` against a swap of project keys also undid a later, acknowledged key update of an issue
  (`ours_undoes_unlisted_key_update_of_child`).

## Cause

A key update copies its whole row, references included. Undoing it undoes what a cascade of the same commit wrote there, and undoing a
cascade undid every later write of that cell, of which a key update is one.

## Fix

The reused keys of a parent table are undone together with those of its children in the same commit. `--ours` is refused if it would undo
a child's later key update. `--theirs` and `--sql` remain.

## Attempts that failed

None. Keeping the later key update with a corrected reference was not tried.

## Cost

That conflict cannot be won with `--ours`.

## Tests

The two scripts, and the last two tests of `crates/client/tests/client/key_updates.rs`.
