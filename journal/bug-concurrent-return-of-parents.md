# A child stays deleted if its two parents return concurrently

## Who found it

The model tester of the fixes for foreign key actions.

## How it showed

A resolution restored one parent of a comment, and a concurrent revert the other. The comment stayed deleted
(`concurrent_revert_lacks_child_of_two_parents`).

## Cause

Each of the two commits sees the other parent as absent, and a merge restores no row by itself.

## Fix

A resolution or revert that leaves a child deleted confirms the delete of its other parent. A concurrent commit that undoes that delete then has an
`existence` conflict. If it wins, the [search for actions without a cause](bug-actions-without-cause.md) restores the child.

## Cost

A conflict between two commits that agree. No format and no merge rule changed. The resolutions of earlier releases have no such confirmation.

## Tests

`concurrent_return_of_the_other_parent_conflicts_and_restores_the_child`. The script now syncs with `--on-conflict ours`.
