# Replaced tests: deletes, reinserts and repeated resolutions

A test that has a new name is listed under its former one.

| Test | Before | Now | Rule |
|---|---|---|---|
| history `unrelated_migration_changes_no_conflict_and_no_row` | Every action is equal with and without a migration | The same up to a conflict in which both sides insert or delete and a third write is involved. This is weaker; the oracle covers those histories | Each version is checked by itself |
| history `identical_inserts_are_two_rows_whichever_release_wrote_them` | The remote separates the rows | It refuses the second push, and the pull gives the same two rows | The clone renumbers |
| history `claim_is_not_lost_to_the_separating_commit_that_follows_it` | The claim is accepted | It is refused as a collision, and accepted with the same rows after a pull | The clone renumbers |
| history `delete_and_reinsert_that_a_lost_log_has_accepted_are_recovered` | A conflict without the log entry | Merges with and without it, and the rows are compared | A late delete of a deleted row does not change the base |
| history `commit_and_entry_ids_are_stable` | The IDs of format 3 | Those of format 4. The archived stores pin the former | Writes record their operations |
| `migrated_deletes::late_delete_conflicts_with_a_reinsert_under_the_new_key_in_both_orders`, `migrated_reinserts::late_delete_conflicts_with_a_reinsert_after_a_delete_at_another_version` | A conflict, after which the new row stands | The new row stands without one | A late delete of a deleted row does not change the base |
| `reinserts::delete_does_not_remove_a_concurrently_reinserted_row_at_any_versions` | A conflict in all six cases | None in the case of two older deletes. The new row stands in all | The same |
| `migrated_deletes::update_is_no_conflict_once_both_sides_have_deleted_its_row` | Merges, and a revert of the update is refused | Stops, and either side leaves no row. The revert has no state to test | Obsolete conflicts need a choice |
| `migrated_deletes::delete_of_a_derived_row_merges_only_with_its_removal` | Merges if the late list only lost that element | Stops in both cases, and the late list's side gives the same rows | The same |
| `migrated_deletes::late_write_to_a_dropped_column_does_not_conflict_with_a_delete` | Merges | Stops, and the delete's side gives the same rows | The same |
| `migrated_deletes::rekeyed_children_follow_a_delete_that_wins_against_a_late_set_null` | The user stays deleted | The user returns, and a repeated delete gives the same rows | An action and its cause are one operation |
| `migrated_reinserts::choice_cannot_address_a_row_that_an_earlier_choice_has_separated` | The edited row moves, and further choices are refused | It is discarded with the delete that it built on. Repeated writes give the same rows | A choice discards dependents, and a used row does not move |
| `reinserts::reinsert_merges_with_an_older_resolution_that_follows_the_delete` | `--sql` ends the merge | The delete still conflicts with the overwritten update, and its side gives the same rows | Rule 4 |
| `reinserts::revert_of_an_increment_of_the_deleted_row_leaves_the_reinserted_one` | The revert changes no row | It is refused, with the same rows | Rule 4 |
| `reinserts::revert_of_an_update_of_the_deleted_row_merges_with_the_reinserted_one`, `reinsert_in_the_commit_of_its_delete_is_no_decrement` | Merges | Stops, and the reinsert's side gives the same rows | Rule 4 |
| `opposite_resolutions::undone_{delete,reinsert,key_update}_restores_the_updates_that_lost_to_it`, `updates_that_lost_to_a_delete_return_at_any_version`, `undone_delete_restores_the_references_that_lost_to_it` | The writes that lost earlier return with their row | They stay discarded, and repeating them gives those rows | Nothing returns implicitly |
| `opposite_resolutions::undone_delete_restores_no_reverted_or_dropped_update` | Two histories revert an update behind a delete | That is refused, so they revert the delete first. The final rows are the same | Rule 4 |
| `opposite_resolutions::resolutions_of_*` | Equal resolutions may conflict if one was private | They must merge | Every resolution confirms its winner |
| `merge/equal_assignment_conflicts_after_ours_retracts`, `merge/branch_deletion_after_outage_causes_false_conflict` | An equal write of a third clone merges (the second was an expected failure) | It stops, and the choice gives the same value | Rule 6: `ours` discards the write that it overwrote |
| `merge/losing_insert_undoes_earlier_key_update` | The key update stays | It is listed as discarded, and repeated | A choice discards all losing writes to a key |
| `merge/losing_key_update_takes_that_of_child` | The child keeps its new key | Its key update is listed as discarded, and repeated | An action and its cause are one operation |
| `merge/undone_swap_restores_deleted_child` | The child stays deleted | Its delete is listed as discarded, and repeated | Rule 4: the delete had the cascade |
| `merge/restored_parent_lacks_child_that_lost_to_{its,late}_delete`, `merge/restored_parent_lacks_children`, `merge/revert_of_revert_loses_half_of_transfer`, `merge/undone_move_loses_acknowledged_claim` | The writes that lost earlier return with their row | The earlier choice lists them, and they are repeated | Nothing returns implicitly |
| `merge/revert_lacks_child_whose_cascade_ours_restored` | `ours` finishes | It stops. After `theirs` and a repeated delete, the revert gives the same rows | An unattended `ours` does not overrule another resolution |
| `merge/node_pause_causes_false_conflict_after_ours` | An equal write of a third clone merges | It stops with and without the pause, and the choice gives the same value | Rule 6: `ours` discards the write that it overwrote |
| `merge/outage_lets_older_value_replace_acknowledged_one` | `ours` finds no conflict, and the newer value stays | The two resolutions conflict with and without the outage, and `theirs` keeps that value. `ours` would restore the older one, and list that | Every resolution confirms its winner |
