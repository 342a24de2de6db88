# Replaced tests of choices and reverts

The tests are in `crates/client/tests/client`. A row names a test as it is called now. "Repeats" means that the test
first asserts the rows without the discarded write, then makes that write again and asserts the original's final rows.
`stop` asserts the kind and the rows of each conflict, and that neither root hash has changed.

| Test | Before | Now | Rule |
|---|---|---|---|
| `refused_choices::ours_lists_a_new_row_that_loses_a_key_which_our_row_has_left` | `ours` was refused, and `theirs` kept both rows. | `ours` lists their insert and child as discarded, and they are repeated. The migration has each position before the choice. | One of two different inserts loses whole. |
| `refused_choices::successor_of_a_row_that_we_have_moved_loses_with_its_key` | `ours` was refused, and `--sql` kept both rows. | Their row loses, and is repeated. | A restore discards all losing writes to its key. |
| `copied_rows::resolving_a_disputed_update_keeps_the_other_increments` | Their other increment and maximum stood. | The increment stands. The maximum loses and is repeated. | Rule 6 exempts only `SUM` cells. |
| `refused_choices::ours_wins_against_a_key_update_with_an_edit_once_that_is_listed`, `ours_against_a_key_update_stops_for_its_edit_of_a_cell_with_a_merge_rule`, `ours_deletes_a_row_whose_key_update_has_lost` | An unattended `ours` finished if it had superseded the edit. | It stops, and `resolve --ours` gives the same rows. | A key change and the edits of its row are one write. |
| `refused_choices::late_cascade_wins_against_a_child_although_its_row_was_inserted_again` | `ours` was refused in a loop. | Both sides win, with the original's two results. | No automatic resolution exists. |
| `side_effects::key_update_that_no_conflict_names_stands` | The unrelated key update was undone after an `undone` conflict. | It stands, unless the cascade wrote its row. Both winners are asserted. | Operations are recorded. |
| `side_effects::restored_swap_does_not_give_a_child_to_another_row` | Neither side could win. | The child is discarded, and repeated. | A choice discards dependents. |
| `side_effects::losing_insert_is_discarded_with_the_key_update_that_freed_its_key` | The key update stood. | It loses and is repeated, unless a migration lies between them. | A restore discards all losing writes to its key. |
| `side_effects::undone_swap_discards_the_later_delete_of_a_child_that_it_had_updated` | The delete stood. | It is discarded and repeated. An unattended `ours` stops at the delete of a swapped row. | Rule 4: a delete depends on the writes that its author had. |
| `side_effects::choice_does_not_silently_subtract_a_deleted_child_again` | `ours` stopped at `undone`. | It stops at the `existence` conflict of the child, with the same endings. | No check follows a resolution. |
| `side_effects::restored_cascade_does_not_replace_a_later_assignment` | `ours` stopped at `undone`. | It finishes, and the assignment stands. | A restore returns its cell to the winner's writes. |
| `resolution_actions::ours_stops_before_a_cascaded_child_restores_its_other_parent` | The children stayed deleted, and returned with a revert. | `ours` stops, `--sql` deletes them, and they are repeated. | A merge runs no action, and nothing returns implicitly. |
| `resolution_actions::child_of_a_losing_insert_does_not_follow_the_key_update_of_another_row` | `ours` was refused, and `theirs` kept our moved row. | `ours` discards their child with its parent. `theirs` discards our row, which is repeated. | A restore takes the operations of its key along. |
| `resolution_actions::losing_delete_is_discarded_with_the_key_update_of_the_child_that_it_changed` | The key update stood. | It loses and is repeated. An unattended `ours` stops first. | The action wrote the moved row, so they are one operation. |
| `resolution_actions::ours_discards_their_new_child_instead_of_running_the_action_of_our_write`, `revert_of_a_delete_restores_its_references_but_not_the_child_that_lost_to_it` | The resolution ran the action. | The child is discarded and repeated. | A choice discards dependents. |
| `resolution_actions::ours_does_not_discard_the_other_cells_of_a_key_update` | `--sql` needed a second statement. | One is enough. | The reference leads to the row that its author meant. |
| `resolution_actions::restored_child_needs_a_choice_for_a_parent_that_was_deleted_after_a_rekey`, `restored_child_needs_a_choice_for_a_parent_with_new_referenced_values` | The resolution deleted or updated the child. | It lists a `foreign_key` conflict, and `--sql` gives the same rows. | A merge runs no action. |
| `resolution_actions::revert_of_a_delete_is_refused_while_a_second_delete_of_its_key_stands` | The insert could be reverted beneath the second delete. | The three commits are reverted newest first, and each other order is refused. | A revert is refused for an overwritten key. |
| `resolution_actions::row_returns_to_a_former_key_under_which_another_row_was_inserted_and_deleted` | An unattended `ours` finished. | It stops, and `resolve --ours` gives the same rows. | Another commit has written a key of the operation. |
| `resolution_actions::sql_cannot_cascade_through_a_conflicting_reference` | A second `--sql` kept our key. | `theirs` wins, and the key update is repeated. | A key change conflicts under its former key. |
| `resolution_actions::theirs_keeps_the_siblings_of_a_row_whose_key_update_loses` | `theirs` stopped at `undone`. | It finishes, and the keys are asserted too. | `theirs` finishes every sync. |
| `resolution_scope::assignment_after_set_null_is_discarded_with_the_rejected_delete_of_its_version`, `only_the_cell_that_makes_a_migration_drop_its_row_loses` | The loser's other write to the cell stood. | It loses and is repeated. | A restore discards all losing writes to its cell. |
| `resolution_scope::earlier_value_of_a_unique_cell_loses_too_and_needs_a_choice_for_its_successor` | Only the newest value lost. | Both lose, the first value conflicts again, and `--sql` gives the same rows. | The same. |
| `resolution_scope::sql_on_one_of_two_inserted_rows_lists_the_other_as_discarded` | The inserts merged by cell, as the second case of `sql_resolves_only_the_cells_that_it_assigns`. | Our insert is discarded and listed. | One of two different inserts loses whole. |
| `restored_children::child_that_lost_to_a_late_delete_does_not_return_with_its_migrated_parent`, `writes_that_have_lost_to_a_delete_do_not_return_with_their_row` | The writes returned with the row. | They are repeated. | Nothing returns implicitly. |
| `restored_children::direct_delete_that_a_losing_cascade_had_hidden_needs_its_own_choice` | `theirs` kept the direct delete. | Both conflicting writes are theirs, so `ours` discards the delete, which is repeated. | A choice discards only the losing side's writes. |
| `restored_children::row_is_inserted_again_after_a_retired_delete_that_its_child_had_left` | `ours` wrote the row again. | It stops, `theirs` wins, and the row is inserted. | A retired delete cannot lose. |
| `uncaused_actions::child_returns_to_a_parent_whose_key_was_updated_twice`, `restored_child_does_not_pass_to_another_row_with_the_key_of_its_deleted_parent`, `reference_returns_with_a_parent_that_a_later_round_restores`, `child_that_two_cascades_deleted_returns_with_its_other_parent` | The resolution ran the action of the second parent. | An unattended `ours` stops, and `--sql` or `--ours` gives the same rows. | A merge runs no action. |
| `uncaused_actions::child_that_a_resolution_has_deleted_does_not_return_with_its_other_parent` | The child returned. | It is repeated. | Nothing returns implicitly. |
| `uncaused_actions::cascade_that_a_resolution_restored_ends_when_the_other_parent_returns` | `ours` discarded the restored child alone. | It stops, `theirs` wins, and the delete is repeated before its revert. | The restores of one operation are one operation. |
| `uncaused_actions::revert_does_not_reveal_the_null_of_a_losing_delete` | The assignment stood until its revert. | It loses with the delete, its revert does nothing, and it is repeated. | A restore discards all losing writes to its cell. |
| `uncaused_actions::winning_assignment_conflicts_with_an_equal_one_that_overwrote_the_loser` | The equal values merged. | They conflict, and `theirs` gives the same row. | Rule 6: `ours` discards instead of superseding. |
| `reverts::losing_half_of_a_transfer_returns_neither_with_its_row_nor_with_a_revert`, `revert_skips_a_losing_update_that_does_not_return_with_its_row` | The increment returned with its row, unless it was reverted. | It never returns, so the cases that expected 25 expect 20, without a conflict. | Nothing returns implicitly, and a revert skips lost writes. |
| `reverts::revert_of_an_edit_of_a_pushed_row_with_a_content_key_needs_no_pull`, `revert_of_such_an_edit_on_an_unpushed_branch_needs_no_sync` | The revert was refused until a pull. | It succeeds at once with the same rows. | The remote moves no row. |
| `resolutions::update_returns_with_its_row_after_a_choice_in_a_conflict_that_a_delete_had_made_obsolete`, `revert_of_a_delete_merges_with_a_second_delete_that_follows_an_update`, `two_deletes_merge_whatever_either_side_did_before_at_their_version` | A delete at a newer version ended the conflict. | Each position of the migration has one exact stop or none, and the same rows. | Obsolete conflicts need a choice. |
| `resolutions::delete_conflicts_with_another_that_won_against_the_update_it_saw` | The deletes merged. | They conflict, and `theirs` gives the same rows. | Rule 4. |
| `resolutions::our_child_wins_against_a_move_that_has_defeated_other_writes`, `ours_keeps_a_pushed_value_after_undoing_the_resolution_that_replaced_it`, `restored_delete_returns_with_its_foreign_key_actions` | An unattended `ours` finished. | It stops, and `resolve --ours` gives the same rows. | Overruling a resolution causes a further conflict. |
| `resolutions::rejected_delete_is_undone_with_its_foreign_key_actions` | The delete of a second parent stood. | It loses and is repeated. | Both deletes changed one child, so they are one operation. |
| `resolutions::restored_parent_returns_without_the_update_that_has_lost_to_its_delete`, `restoring_a_move_does_not_restore_the_increments_that_depended_on_it`, `retracting_a_move_does_not_restore_the_writes_that_it_defeated_in_the_same_merge`, `undoing_a_move_does_not_restore_the_update_that_had_lost_to_it`, `ours_restores_only_the_move_that_another_resolution_retracted_beneath_our_update` | The writes returned. | They are repeated. The last test takes one side for all conflicts. | Nothing returns implicitly. |
| `resolutions::restoring_an_insert_restores_no_dependent_write` | The increment returned in two of four cases. | It returns in none. | The same. |
| `resolutions::update_under_the_key_of_a_discarded_move_cannot_win`, `update_is_discarded_with_the_move_of_its_row_and_can_be_repeated`, `update_cannot_win_against_a_delete_of_the_row_that_an_undeliverable_commit_moved` | The update was written again under another key. | The other side wins, and the update is repeated. | No write follows its row to another key. |
| `resolutions::winning_revert_undoes_the_opposing_deletes_of_its_version` | A delete at a newer version lost too. | That delete has no conflict, and is reverted separately. | Its author never had the reverted delete. |
| The script `migration/ours_delete_is_refused_against_reinsert_after_rekey` | An expected failure wanted the new row deleted. | The new row stays without a conflict, and a second delete removes it. | Two deletes of one row merge. |
| `equal_moves::counter_of_a_row_that_both_sides_archive_counts_once`, `increment_of_a_discarded_archived_row_conflicts_or_is_listed` | An unattended `ours` finished. | It stops, and `resolve --ours` lists the insert. | Only a migration has brought our row to that key. |
| The scripts `merge/restored_parent_lacks_child_of_rekeyed_parent`, `revert_lacks_child_of_two_deleted_parents`, `ours_deletes_user_that_other_clone_restored`, `ours_restores_parent_but_keeps_own_null`, `ours_deletes_child_of_rekeyed_row` | The resolution ran the action of the other parent. | An unattended `ours` stops, and `--sql` or `--ours` gives the same rows. | A merge runs no action. |
| The script `merge/ours_delete_is_refused_for_restored_grandchild` | `ours` was refused. | It stops, and `resolve --ours` finishes. | Overruling a resolution causes a further conflict. |
| The script `merge/undone_key_update_loses_row_to_later_delete` | An unattended `ours` finished. | It stops, and `resolve --ours` gives the same rows. | Another commit has written a key of the operation. |
