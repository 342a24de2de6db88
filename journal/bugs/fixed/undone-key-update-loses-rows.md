# Undoing or restoring a key update lost, repeated or restored rows

## Who found it

The [token model](../../decisions/model-test.md#the-token-model), in seeds 203, 536, 1079, 1131, 1324 and 1849.

## How it showed

- A row returned to its former key, where the later delete of another row removed it
  (`undone_key_update_loses_row_to_later_delete`).
- `--ours` undid a key update, and `--theirs` for the next conflict, a later edit of that row, left it under both keys
  (`opposite_choices_leave_row_under_both_keys`).
- An undone swap restored a child that the commit had deleted directly (`undone_key_swap_restores_deleted_child`), and a reference
  that a later commit had cleared.
- A reference that won a cell conflict led to the row that had taken its key (`winning_reference_passes_to_swapped_parent`).

## Cause

A delete was never stale against another delete, although that of a key update keeps its row. A side without a write to undo won
by writing its row again. Every child of a reused key counted as an effect of the swap. `--ours` wrote its value again, in a
commit that had the swap.

## Fix

A delete conflicts with a key update from its key whose status has changed since. A choice is refused if it would write a row that
an earlier choice of the same merge removed or moved. Children return only for a parent that the commit deleted, and a cleared
reference stays cleared. `--ours` retracts the losing write if the loser has updated the referenced key, so that the reference is
checked.

## Attempts that failed

Leaving a cleared reference alone let a revert restore it with the key of another row. [Reverts now check
that](revert-after-key-update.md).

## Cost

One more conflict or refusal in each case. To keep their later edit, start the merge again and choose `--theirs` first.

## Tests

The four scripts, and `crates/client/tests/client/undone_key_updates.rs`.
