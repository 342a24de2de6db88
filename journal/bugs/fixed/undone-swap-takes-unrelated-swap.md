# Undoing a swap of children undid an unrelated swap of parents

## Who found it

The model tester of [the fix for undone swaps](undone-swap-changes-other-rows.md), which caused it.

## How it showed

`--theirs` discarded a swap of two projects and the later writes to them, although neither of the swapped issues belonged to them
(`theirs_against_child_swap_discards_unrelated_rows`).

## Cause

Every swap in a parent table of the same commit was undone.

## Fix

It is undone only if a returning row refers to one of its keys.

## Attempts that failed

None.

## Cost

One lookup for each returning row.

## Tests

The script, and `undone_swap_of_children_leaves_a_swap_of_other_parents`.
