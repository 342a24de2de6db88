# An undone delete did not undo exactly its foreign key actions

## Who found it
The merge report, by a model.

## How it showed
- Two commits deleted two issues. Both returned, and the dependency between them did not (`ours_loses_child_of_two_parents`).
- A parent and its child returned, and the child's reference stayed NULL (`ours_keeps_set_null_of_restored_child`).
- Undoing a `SET NULL` also retracted a third clone's later claim of that cell (`ours_discards_write_after_set_null`).

## Cause
Actions were inferred for one commit and one round. A child needed parents that the same commit restored, an update of a row that was
absent at that moment was skipped, and an action was retracted even if a later write had replaced its value.

## Fix
`list_cascaded_cells` follows the actions of all commits together, those that earlier rounds retracted included. It assumes that every
child returns, and removes those that lack a parent until nothing changes, so children that refer to each other return too. An update of
an absent row is matched on a placeholder row. An action stays while a later update of its cell stands.

## Attempts that failed
Leaving a replaced action alone broke a chain of three key updates: each round retracted the write that had replaced the previous
action, and exposed that one. Following the earlier rounds' causes again fixed it without new state in the stopped merge.

## Cost
Each round reads the changesets of the deletes that earlier rounds retracted. The time was not measured. No format changed.

## Tests
`rejected_deletes_of_several_commits_are_undone_with_their_actions` and `child_returns_when_a_later_choice_restores_its_other_parent` in
`crates/client/tests/client/resolution_children.rs`, and `assignment_after_set_null_outlives_the_rejected_delete` in `resolution_scope.rs`.
