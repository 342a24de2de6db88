# A foreign key action outlived the delete that caused it

## Who found it

The token model, as property 4.

## How it showed

- Two resolutions restored one parent each, and their child stayed deleted (`second_resolution_lacks_child_of_two_parents`).
- A child stayed deleted if its other parent had changed its key twice, on the winning side, or in a migration.
- The revert of an assignment revealed the NULL of a delete that had lost.

## Cause

A choice keeps a cascade whose row lacks another parent, and a NULL beneath a later write. Only the revert of a parent's delete looked for
those writes again, and it took any key update of a parent for its absence.

## Fix

`list_uncaused_actions` runs on the merged rows of every revert and finished resolution. It retracts an action if its delete is retracted, it is the
last write to its row or cell, the parents exist, and the new commit undoes a write to the row or to a parent. It follows a parent through key updates,
undone ones and migrations. The merge then runs again, so a reference to a former key is a conflict. It replaces the search that only `revert` had.

## Open

A child stays deleted if another row has taken the former key of its parent, or if a commit does not record that parent's new key.

## Cost

A resolution that undoes a write to a table with `ON DELETE` actions reads the log since that write once more. Each round that finds an action
costs one more merge. The search can need older log entries from the remote, so it runs only if a row returns or a reference
gets the value of an action (`offline_revert_needs_log_of_unrelated_delete`). Speed was not measured. No format and no merge rule changed.

## Tests

`crates/client/tests/client/uncaused_actions.rs`, and histories in `model/tokens/fixed_bugs`.
