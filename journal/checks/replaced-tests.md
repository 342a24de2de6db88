# Replaced tests

The merge rules changed the expected results of these tests. Each row gives the former assertion, the present one and the rule.
[Their review](review-of-replaced-tests.md) names those that are weaker.

## Deletes, reinserts and repeated resolutions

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

## References, parents and late redirects

A test that has a new name is listed under its former one. "Stops" means that the test asserts the conflict's rows and both root hashes,
and "lists" that it asserts the discarded writes.

| Test | Before | Now | Rule |
|---|---|---|---|
| `reinserted_parents::child_merges_with_a_write_that_keeps_its_row` | Four writes merge with a new child | `REPLACE`, an upsert and an identical reinsert merge. The two different reinserts stop, and `--sql` gives the child to the new row | A different reinsert within one commit is another row |
| `reinserted_parents::new_child_follows_an_imported_row_only_if_that_was_equal` | `ours` renames the child of an equal row | It lists the child in both cases | A merge runs no foreign key action |
| `reinserted_parents::new_child_follows_our_rename_after_a_reload`, `ours_is_refused_if_a_rename_cannot_be_told_from_many_replacements` | `ours` renames the child, or is refused | The sync stops, and `--sql` renames the child | The same |
| `reinserted_parents::reinsert_conflicts_if_a_migration_has_replaced_a_column` | Two of four reinserts merge | All stop, and the child is inserted again | Any reinsert in a later commit is another row |
| `reinserted_parents::child_is_not_written_again_for_a_rekeyed_row_that_replaced_its_parent` | `ours` writes the child again if its parent is the same | `ours` is refused, and the insert is repeated | A retired write cannot be discarded |
| `reinserted_parents::child_conflicts_with_another_row_that_takes_a_value_without_a_primary_key` | One `ours` restores the parent | The `unique` conflict with the new row needs a second choice | An unattended `ours` stops at a conflict that it caused |
| `reinserted_parents::child_merges_with_a_write_that_keeps_its_row_without_a_primary_key`, `child_merges_with_a_replace_after_deletes_of_rows_that_it_did_not_refer_to`, `parent_without_a_primary_key_is_followed_through_a_bulk_delete`, `child_merges_with_its_row_after_a_retraction_without_a_primary_key`, `replaced_parents::child_merges_with_the_replacement_of_a_parent_that_has_no_primary_key`, scripts `keyless_parent_conflicts_after_bulk_reload` and `replace_of_keyless_parent_conflicts_with_child` | The child merges | It stops, and `--sql` reaches the same rows. **This is a new stop, even for an identical `REPLACE`** | The hidden key identifies a row |
| `replaced_parents::child_stays_with_the_row_that_sql_has_made_of_both_inserts`, `resolution_children::children_of_both_sides_stay_with_a_row_that_sql_has_written` | One `--sql` keeps the children of both inserts | The loser's child conflicts next, and a second `--sql` assigns it | One insert loses whole |
| `replaced_parents::child_conflicts_with_the_reuse_of_its_unique_value` | `ours` for the child finishes | It stops at the `unique` conflict, and a second choice reaches the same rows | An unattended `ours` stops at a conflict that it caused |
| `replaced_parents::child_merges_if_its_parent_has_its_unique_value_again` | An equal reinsert merges | That case stops, and `--sql` reaches the same rows | Any reinsert in a later commit is another row |
| `replaced_parents::child_of_a_reinserted_parent_merges_with_an_equal_reinsert` | Merges | It stops, and the child's side wins with the same rows | Equal inserts need the same earlier writes |
| `replaced_parents::choice_in_a_cell_conflict_does_not_hide_the_reuse_of_a_unique_value` | One case needs two choices before the child conflicts | Each needs one | A cascade loses with its cause |
| `replaced_parents::child_of_a_row_whose_delete_was_reverted_does_not_pass_to_a_winning_insert`, `resolution_children::ours_is_refused_if_their_children_would_refer_to_our_row`, script `child_of_undeleted_row_attaches_to_winning_insert` | `ours` is refused | It lists the children, and none passes to the winner | A choice discards dependents |
| `replaced_parents::both_inserts_of_a_key_are_kept_if_one_row_has_moved` | A choice keeps both rows | It lists the loser and its child, which are inserted again | One insert loses whole |
| `replaced_parents::child_follows_the_key_update_of_a_parent_that_both_sides_inserted` | `ours` cascades to their child | It lists the child, which is inserted again | A merge runs no foreign key action |
| `resolution_children::restored_row_restores_no_other_parent_of_its_children` | The other parent stays deleted | A later delete of it is listed too, and repeated | A delete depends on the writes that its author had |
| `resolution_children::restored_child_that_has_moved_does_not_restore_its_former_parent` | The parent stays deleted | It returns, and the delete is repeated | A cascade and its cause are one operation |
| `resolution_children::rejected_reassignment_does_not_restore_a_parent_that_sets_null`, `restored_child_outlives_a_second_parent_whose_delete_sets_null` | The restored reference becomes NULL | Its parent returns, for `ours` after a second choice, and the delete is repeated | A merge runs no foreign key action |
| `resolution_children::restored_insert_returns_with_the_children_that_were_retracted_with_it` | The children return | The row returns alone, and they are inserted again | Nothing returns implicitly |
| `resolution_children::ours_keeps_an_inserted_child_whose_reference_our_delete_sets_to_null` | `ours` sets the reference to NULL | It lists the child. `--sql` reaches the former rows | A merge runs no foreign key action |
| `resolution_children::cascade_conflicts_with_the_undoing_of_the_move_that_it_followed` | One choice | Two for `ours`, if a migration lies between the two deletes | Each version is checked by itself |
| `late_redirects::late_commit_that_redirects_a_reference_cannot_win` | `ours` is refused | It lists the reference, which is written again | A choice discards dependents |
| `late_redirects::key_that_two_pushes_free_and_reuse_conflicts` | The reference is a `moved` conflict | It is a `foreign_key` conflict | Rule 5 reports it |
| `late_redirects::deletes_of_different_identical_rows_conflict` | One row remains after each choice, and is deleted again | In two cases an insert is listed instead, and no row remains | A choice discards the cause that it finds |
| `late_redirects::deletes_of_one_identical_row_merge` | Merges | It stops, and `ours` reaches the same rows. **This is a new stop** | An ordinal identifies one of the identical rows |
| `late_redirects::reinserts_of_an_identical_row_at_two_versions_stay_two_rows` | The choice keeps two rows | It lists one insert, which is repeated | A choice discards all of the loser's writes to a key |
| `late_query_shapes::key_that_passes_to_another_row_conflicts`, `rows_of_a_large_commit_are_told_apart`, `row_that_only_selects_the_copied_row_is_not_its_source` | `theirs` also discards the late change of a name | That change stands | Only the cause loses |
| Script `reload_across_migration_drops_new_grandchild` | `ours` keeps the grandchild | It lists it, and the insert is repeated | Any reinsert in a later commit is another row |
| Scripts `equal_deletes_conflict_after_one_to_many_migration`, `obsolete_conflict_stops_after_rekey` | Merge | They stop, and a choice reaches the same rows | Obsolete conflicts need a choice |
| The controls of the scripts `ours_of_moved_row_drops_unrelated_insert` and `winning_delete_retracts_all_identical_late_inserts` | `ours` finishes | It may stop, with the remote's rows unchanged | An unattended `ours` stops before it discards an unnamed insert |
| Scripts `delete_of_other_version_misses_insert_after_rekey`, `late_delete_misses_insert_after_rekey` | A conflict, and the new row stands | The new row stands without one, with and without the rekey. **The original outcome no longer fails**, because the rules now prescribe it | A late delete of a deleted row does not change the base |
| Script `children_of_replaced_keyless_parent_are_quadratic` | The children merge within the CPU limit | They conflict within the same limit, and `--sql` gives all of them to the new row | The hidden key identifies a row |

## Key changes, identical rows and copied rows

The scenario command `finish SIDE` asserts that a sync stops, lets that side win every round, and returns the writes that are
listed as discarded. A prefix such as `@2` limits a line to the runs whose unrelated migration follows that many lines.
Unless a row says otherwise, the test ends with the original's rows.

| Test | Before | Now | Rule |
|---|---|---|---|
| `aborted_keys::conflict_that_a_skipped_commit_would_have_made_obsolete_remains` | A pull resolved the older conflict by itself | Both pulls stop. `theirs` and a repeated write follow | Obsolete conflicts need a choice |
| `copied_rows::delete_conflicts_with_a_reinsert` | A conflict at every position | The same, except if both deletes are late for the insert, where they merge | A delete merges with a late delete of the same row |
| `copied_rows::losing_reinsert_leaves_the_other_without_the_deleted_counter` | Two deletes with equal reinserts merged | They stop, `theirs` lists ours, and the increment is repeated | Keys: equal inserts need the same earlier writes |
| `copied_rows::equal_values_merge_whatever_either_side_wrote_before_at_their_version` | No conflict | A stop if the different value is the last at the older version | Obsolete conflicts need a choice |
| `copied_rows::overwritten_update_of_a_deleted_row_is_reverted_after_the_later_commits` | The revert passed the later update and delete | It is refused, and succeeds after their reverts | Reverting |
| `copied_rows::concurrent_child_conflicts_with_the_reinserted_parent` | The child passed to the reinserted row | A stop names both rows, and the child is inserted again. If only a newer version deletes that child, the revert of the reinsert is refused until the child's insert is reverted | References: a reinsert is another row. Obsolete conflicts need a choice |
| `copied_rows::revert_conflicts_with_a_branch_merge_that_its_write_won` | A conflict at every position | None if the reverted increment is newer than the decided conflict | A choice confirms only the writes of its conflicts |
| `copied_rows::reverted_delete_exposes_an_update_that_other_deletes_did_not_see` | The first sync always merged | It stops if only a newer version deletes the updated row | Obsolete conflicts need a choice |
| `copied_rows::revert_of_a_superseded_delete_is_refused` | The revert succeeded, and both syncs merged | It is refused. Where a sync stops, `theirs` lists our writes | Reverting; keys |
| `copied_rows::reinsert_wins_against_a_child_that_restored_the_row` | `ours` gave the child to the reinserted row | It lists the child, which is inserted again | A choice discards dependents |
| `copied_rows::different_reinsert_does_not_take_a_child_that_restored_the_row` | `ours` was refused, and `theirs` followed | The stop names the row, and `theirs` follows. The previous test has `ours` | A side that is not older always wins |
| `equal_moves::ours_lists_a_later_increment_of_the_archived_row` | `ours` kept the increment | It lists the increment, which is repeated | A choice discards dependents |
| `equal_moves::row_that_both_sides_archive_keeps_its_earlier_children` | `ours` kept the later child | It lists that child, which is inserted again | The same |
| `equal_moves::increment_of_a_discarded_archived_row_conflicts_or_is_listed` | A concurrent increment merged, and `ours` was refused for one in the moving commit | The first stops, and the second is listed. Both are repeated | Same row; a side always wins |
| `former_keys::child_follows_the_move_of_its_parent_from_a_key_with_other_content` | The remote moved the parent, and the clone's next child conflicted | The clone moves it in its push, so there is no conflict | The clone separates rows |
| `former_keys::choice_keeps_one_of_two_updates_of_one_key` | `--sql` deleted one new key | A side is chosen, and both keys of the other are listed | `--sql` must write the conflicting key |
| `former_keys::new_row_under_the_key_of_a_moved_one_outlives_the_key_update` | The insert stayed | It stays if one commit has all statements. Otherwise it is listed and repeated | The loser gives up all of its writes to a key |
| `former_keys::ours_lists_their_insert_at_a_converted_key_that_an_uncommitted_update_has_vacated`, `ours_discards_their_insert_at_a_key_that_our_row_left_after_its_conversion` | `ours` was refused | It discards their different insert of the same key. The first asserts the listing, and the second repeats the insert | One of two different inserts loses whole |
| `former_keys::row_that_was_inserted_over_a_moved_one_has_not_returned` | `REPLACE` at the new key made another row | `DELETE` and `INSERT` have the original's outcome. With `REPLACE`, the other side's cell merges into the replaced row | `REPLACE` of a primary key is an update |
| `former_keys::row_that_was_deleted_under_its_new_key_returns_with_its_children`, `key_updates::later_primary_key_updates_are_rejected_with_the_first`, `undone_key_updates::row_that_returns_to_its_key_survives_the_delete_of_another_row_with_that_key` | An unattended `ours` finished | It stops, and an attended one lists the writes | An unattended `ours` stops before writes that no conflict names |
| `key_updates::counter_of_a_primary_key_update_conflicts_with_an_insert_at_any_version` | An unattended choice finished | It stops in one of 48 runs, where an attended one follows. The listings are asserted too | The same |
| `key_updates::ours_lists_a_later_key_update_of_a_child_with_a_swap_of_its_parents` | `ours` stopped, and `--sql` followed | `--sql` is unchanged. `ours` lists the key update, which is repeated | Removals: a key change depends on the cells that its author had |
| `key_updates::rejected_replacement_is_undone_with_its_delete_actions` | A losing `REPLACE` kept its other cells, so a reference stayed NULL | All of its cells and the reference return | An action and its cause are one operation |
| `key_updates::row_that_left_a_conflicting_key_is_listed_with_its_rejected_insert` | The moved row stayed | It is listed and inserted again | A choice discards dependents |
| `undone_key_updates::losing_key_update_of_a_child_lists_that_of_its_parent` | A second conflict kept the parent's key update | Both are listed, and the parent's is repeated | Operations |
| `undone_key_updates::restored_key_update_does_not_discard_the_row_that_has_taken_its_key`, `restored_key_update_does_not_restore_a_deleted_child_unasked` | The kinds `cell`, and `existence` twice | `existence`, once. The second now also asserts the final rows | Keys |
| `undone_key_updates::delete_under_an_undone_key_is_repeated_under_the_former_key` | `--sql` deleted the row under its former key | `theirs` lists the delete, which is repeated | `--sql` must write the conflicting key |
| `undone_key_updates::undone_swap_lists_a_cleared_reference` | The reference stayed NULL, and its revert was refused | It is listed, leads to its first parent, and is cleared again. The revert skips it | The loser gives up all of its writes to a cell |
| `undone_key_updates::winning_reference_keeps_its_parent_against_a_swap` | Two rounds | The rounds are not counted, and the listing is asserted | One round decides all reported conflicts |
| `duplicates::later_writes_of_each_side_apply_to_its_own_row` | The later row moved with its edits | The unused row moves. Two used rows conflict, and the loser repeats its writes | A used row does not move |
| `duplicates::late_insert_leaves_an_edited_row_of_the_same_content_alone` | The late row moved | It conflicts with an edited newer insert, and is inserted again | A late insert keeps its key |
| `duplicates::edited_rows_that_cannot_be_separated_conflict`, `rows_that_cannot_be_separated_conflict_across_versions` | Every case conflicted | Where the other insert is unused and not late, it moves and both rows stay | Identical rows |
| `duplicates::write_to_a_moved_row_does_not_reach_the_row_that_has_its_old_key` | The write conflicted, because the pushing clone lacked the remote's move | That state no longer arises, and the write applies to the moved row | The clone separates rows |
| `duplicates::revert_that_is_concurrent_with_the_move_removes_the_row`, `restore_that_is_concurrent_with_the_move_adds_no_row` | The remote made the concurrent move | Another clone makes it in a branch merge | The same |
| `duplicates::reset_does_not_fuse_separated_rows` | A first hard reset was refused | The merge commit has the move, so that assertion is gone. Every reset still leaves both rows | A resolution is one commit |
| `anabranch-sql`: `read_log::reads_move_with_their_row` | It asserted a pseudocolumn | It asserts the row's source in the operation log | Recorded operations |

## Choices and reverts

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

## The client

The tests are in `crates/client/tests/client`, and the scripts in `crates/cli/tests/regressions`. A name in parentheses is the
former one. "Repeated" means that the test asserts the stop with its rows and unchanged root hashes, takes the side that can
win, repeats the write, and then reaches the original's final rows.

| Test | Before | Now | Rule |
|---|---|---|---|
| `permanent_moves::write_is_repeated_on_a_row_that_moved_into_another_table` (`winning_write_follows_its_row_into_another_table`) | `ours` applied the write to the moved row | Repeated | A retired write cannot lose, except in a cell |
| `permanent_moves::write_is_repeated_on_its_moved_row_and_leaves_the_sibling_unchanged` (`winning_write_follows_its_row_and_…`) | The same | Repeated | The same |
| `permanent_moves::write_that_two_branches_have_is_discarded_and_repeated_once` (`…_follows_its_row_once`) | The writes of both branches followed the row | Repeated, as one statement | The same |
| `permanent_moves::second_update_that_is_repeated_after_a_retired_delete_keeps_the_first` (`…_that_wins_against_…`) | `ours` wrote the row again | Both clones stop, and `--sql` gives the same row | The same |
| `permanent_moves::write_cannot_win_if_its_new_row_or_column_is_unknown`, last case | A delete merged with the late removal of its row | It stops, and `theirs` gives the same rows | Lineage behind a retired version is conservative |
| `retired_writes::child_is_not_written_again_for_a_row_that_replaced_its_parent`, last case | `ours` wrote the child again | Repeated | A retired write cannot lose |
| `retired_writes::cascade_that_is_repeated_after_a_retired_write_ends_with_its_delete` (`cascade_that_won_against_…`) | The delete won | Repeated, and the four endings are unchanged | The same |
| `retired_writes::directly_deleted_child_does_not_return_unattended_with_a_parent_…` (`…_does_not_return_with_…`) | The child stayed deleted | `ours` stops. `resolve --ours` discards both deletes of the child, so the test deletes it again. The revert is refused, and a statement restores the parent. **This is weaker: a user's choice now restores the child** | A choice discards all of a side's writes to a key; rule 4 |
| `retired_writes::hints_work_after_ours_is_refused_against_a_retired_cascade` | Inserting the parent kept the children | The statements insert the children too | Nothing returns implicitly |
| `retired_writes::write_conflicts_with_retired_writes_that_restored_a_value`, the delete | `ours` won | Repeated | A retired write cannot lose |
| `retirement::ours_does_not_duplicate_a_row_that_an_undeliverable_commit_moved`, the insert | `ours` wrote the row | Repeated | The same |
| `retirement::update_is_repeated_on_a_split_row_that_a_retired_version_moved` (`ours_follows_a_split_row_…`) | `ours` won | Repeated | The same |
| `retirement::reinsert_conflicts_with_an_update_from_a_retired_version` | `ours` won | Repeated | The same |
| `retirement::delete_is_repeated_after_a_retired_move_that_defeated_its_earlier_update` (`winning_delete_follows_…`) | `ours` won | Repeated | The same |
| `untraced_moves::bulk_delete_is_repeated_on_a_row_that_a_retired_version_moved` (`bulk_delete_follows_…`) | `ours` won | Repeated | The same |
| `untraced_moves::delete_of_a_moved_row_conflicts_between_branches_…`, `write_to_a_child_conflicts_if_…` | `--sql` resolved it | A side, and then the same statement | A `moved` conflict needs a side |
| `sql_resolutions::delete_of_a_moved_row_needs_a_side` (`…_needs_a_statement_of_its_own`), `moved_row_is_not_kept_under_both_keys` | `--sql` resolved it | `--sql` is refused; `theirs` and the statement give the same rows | The same |
| `sql_resolutions::untraced_updates_remain_until_a_side_is_chosen` (`untraced_update_needs_…`) | Each statement resolved one conflict | Both remain, and `theirs` keeps the statements' writes | The same |
| `sql_resolutions::untraced_write_is_not_superseded_by_…` | The hint named `--theirs` | It names both sides | The same |
| `sql_resolutions::second_statement_assigns_a_counter_that_a_choice_has_changed` | The first statement left the conflict of two inserts | It chooses the side that is shown | A write to a row with a key conflict chooses a side |
| `resolution_writes::two_resolutions_of_one_conflict_do_not_both_change_a_counter`, one case | `ours` kept the other side's later increment: 1 | It discards and lists it: 0 | A choice discards all of a side's writes to a cell |
| `resolution_writes::resolutions_of_different_conflicts_change_one_counter_only_in_turn` (`…_both_change_a_counter`) | They merged | The second stops, and repeats its increment | Concurrent writes of `--sql` to one `SUM` cell conflict |
| `resolution_writes::child_that_follows_the_push_of_its_parent_…` | The remote had moved the parent, so the child conflicted | `push` moves it in the clone, and that state no longer arises. Each row still gets one child | The clone separates `KEEP` rows |
| `uncommitted::reinsert_in_the_transaction_of_its_delete_is_no_decrement`, `reinsert_in_a_claim_is_no_decrement`, `reset_keeps_a_removed_delete_apart_…`, `undo::reverted_increment_does_not_change_a_reinserted_row` | The revert of an increment merged with a reinsert | It stops, and the reinsert's side gives the same rows | Rule 4: the delete had a write that has been discarded |
| `undo::revert_retracts_a_write_that_another_commit_hides` | Concurrent reverts of two equal deletes merged | The second stops, and is repeated | Rule 6 |
| `corrected_conflicts::uncommitted_delete_and_insert_of_a_parent_take_a_pulled_child_only_by_assignment` (`…_merge_with_a_pulled_child`) | It merged | It stops, and an assignment of the reference gives the same rows | A different reinsert is another row |
| `conflicts::write_that_won_its_cell_loses_the_next_conflict_only_in_a_new_merge` (`…_is_undone_if_it_loses_…`) | The second choice overruled the first | It is refused; `merge --abort` and `theirs` give the same rows | A choice is refused if an earlier one gave the cell to the other side |
| `conflicts::error_reports_the_conflicts_that_the_policy_resolved_before_it` | The error had a count | It also lists the discarded write | Every resolution lists its writes |
| `claims::writes_that_commute_do_not_make_a_claim_stale`, one case | A claim with an identical `KEEP` insert won | It is stale, and wins when it is run again | A `KEEP` collision makes a claim stale |
| `backlogs::resolution_of_more_bytes_than_one_request_has_is_delivered` (`superseding_writes_that_exceed_…`) | The `MAX` cell of the losing insert stood | It loses with its row | Of two different inserts, one loses whole |
| `crashes::push_marks::theirs_against_a_commit_in_doubt_conflicts_with_a_concurrent_ours` (`…_does_not_oppose_…`) | They merged | They stop, and `theirs` gives the same title | Every resolution confirms its winner |
| `crashes::push_marks::ours_for_a_commit_in_doubt_conflicts_with_an_overwrite_of_the_losing_write` (`…_merges_with_an_equal_write`) | They merged | They stop, and `theirs` gives the same title | `ours` discards, so an overwrite of the losing write conflicts |
| `recovered_rows::later_edit_of_a_cell_wins_against_the_recovery_of_its_value` (`…_does_not_conflict_with_…`), `remote/ours_in_recovery_conflicts_with_later_edit` | They merged | They stop, and `ours` gives the same value | A recovery writes the newer part's rows. Discarding the older write would conflict too. **This is a regression: the false conflict was their bug** |
| `merge/losing_delete_keeps_cascade_that_met_retired_write`, `reverts_of_two_deletes_lose_child_after_retirement`, `retired_delete_resolution_discards_increment` | `ours` won against a retired write | Repeated. Each now accepts one outcome instead of two | A retired write cannot lose |
| `merge/ours_restores_directly_deleted_child_after_retirement`, `revert_is_refused_for_directly_deleted_child_after_retirement` | The child stayed deleted | As in `directly_deleted_child_…` above, and the listing is asserted. **The refused revert was the second script's bug** | As there |
| `merge/hint_to_keep_both_rows_discards_uncommitted_cells` | `ours` was refused, with a hint | It lists their row as discarded, and the test inserts it again | Of two rows under one key, one loses whole |
| `merge/second_sql_resolution_miscounts_counter` | A side followed the first statement | The statement chooses it | A write to a row with a key conflict chooses a side |
| `merge/second_resolve_step_fuses_keep_inserts` | Two rows | The second resolution stops, and repeats its insert | Concurrent inserts of `--sql` under one content key conflict |
| `merge/sql_cannot_resolve_delete_of_undone_key` | The statement resolved the conflict | It deletes the row, and the conflict of the other key needs `theirs` | Statements decide only the keys that they write |
| `merge/uncommitted_reinsert_conflicts_with_child` | It merged | As in `corrected_conflicts` above | A different reinsert is another row |
| `migration/abort_skips_fitting_reinsert_of_other_parent` | The pull resolved an obsolete conflict, and the abort replayed nothing | It stops, and `ours` keeps the reinserts. The abort replays the one that fits | Obsolete conflicts need a choice |
| `migration/abort_keeps_provisional_parent_with_zero_counter` | The pull resolved an obsolete conflict with a provisional row | It stops, and `theirs` lists the delete and the reinsert. The final rows are the same, but no provisional row arises, so the state of its bug cannot | Obsolete conflicts need a choice |
| `migration/sql_deletes_both_rows_that_a_choice_separated` | `ours` separated two rows, and `--sql` deleted one | `ours` lists that row as discarded, with the same final rows | A used row does not move |
| `compatibility::resolutions_of_release_0_1_0_are_completed_and_delivered` and `released_history::pending_key_updates_…` in `crates/cli/tests/cli` | The archived stopped merge kept its earlier choice | The report says that it was discarded, and the test repeats it | Stopped merges of earlier releases are repeated |
| The transcripts `sync` and `sql_sync` | A count of conflicts | Also a line for each discarded and kept write | Every resolution lists its writes |
| `undo::abort_keeps_a_delete_of_a_row_whose_older_conflict_was_resolved`, one case | The statement completed the merge | The delete then conflicts with their update, and `ours` gives the same rows | Rule 4 compares writes, not values |
| `undo::abort_of_an_unrelated_migration_changes_no_row_after_a_resolution` | `ours` finished every merge that statements began | Where a delete makes the statements conflict with our own newer writes, the test follows the hint, aborts the merge and takes `theirs`. The assertions about the abort are unchanged | A write to a row with a key conflict chooses a side |

## The scripts of `ours`

The scripts are in `crates/cli/tests/regressions`. Each keeps its history, and requires the exact list of discarded writes, so a write that is lost without being
listed still fails it. It then repeats that write, and reaches the original's final rows. The model of the rules gave the same rows as the engine for the
histories of `ours_discards_write_after_set_null`, `ours_restores_row_without_retracted_update` and `ours_restores_former_parent_after_migration`.

| Script | Before | Now | Rule |
|---|---|---|---|
| `merge/ours_deletes_insert_after_temporary_row_at_converted_key` | `ours` kept both rows, or was refused | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_insert_after_uncommitted_move_of_converted_key` | `ours` kept both rows, or was refused | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_insert_after_uncommitted_move_across_migration` | An expected failure: the insert was lost without a word | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_insert_at_key_vacated_after_rekey` | `ours` kept both rows, or was refused | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_insert_at_key_vacated_by_uncommitted_update` | `ours` kept both rows, or was refused | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_insert_at_vacated_key` | `ours` kept both rows, or was refused | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_insert_at_vacated_child_key` | `ours` kept both rows, or was refused | The insert is listed and repeated | Of two different inserts of one key, one loses whole |
| `merge/ours_deletes_child_of_rekeyed_row` | The child followed its parent, or `ours` stopped | The child is listed and inserted again | A merge never runs a foreign key action, and a choice discards dependents |
| `merge/ours_deletes_child_of_replaced_keyless_parent` | The child passed to the replacement | The child is listed and inserted again | Without a primary key, `REPLACE` makes another row |
| `merge/ours_drops_child_of_updated_key` | `ours` ran `CASCADE` and `SET DEFAULT` on them | The children are listed and inserted again | A merge never runs a foreign key action, and a choice discards dependents |
| `merge/ours_rename_after_reload_drops_new_child` | The child followed its parent | The child is listed and inserted again | A merge never runs a foreign key action, and a choice discards dependents |
| `merge/ours_rename_drops_child_of_equal_insert` | The child followed its parent | The child is listed and inserted again | A merge never runs a foreign key action, and a choice discards dependents |
| `merge/ours_rename_beside_bulk_reload_drops_new_child` | The child followed its parent, or `ours` stopped | The child is listed and inserted again | A merge never runs a foreign key action, and a choice discards dependents |
| `merge/ours_rename_beside_bulk_replacement_drops_new_child` | The child followed its parent, or `ours` stopped | The child is listed and inserted again | A merge never runs a foreign key action, and a choice discards dependents |
| `merge/ours_discards_write_after_set_null` | The assignment stayed | It is listed and repeated | A choice restores each cell of the losing operation to what the winner has |
| `merge/ours_drops_pulled_claim_and_child_of_restored_row` | They returned with the row | The first choice lists them, and they are repeated | Nothing returns implicitly |
| `merge/ours_restores_row_without_retracted_update` | The update returned with the row | The first choice lists it, and it is repeated | Nothing returns implicitly |
| `merge/ours_restores_former_parent_after_migration` | The parent stayed deleted, or `ours` stopped | Its delete is listed and repeated | A cascade and its cause are one operation |
| `merge/ours_undoes_unlisted_key_update_of_child` | The key update stayed, or `ours` stopped | It is listed and repeated | A key change depends on the cell writes that its author had |
| `merge/ours_is_refused_although_retired_delete_had_no_action` | `ours` wrote the row again | `ours` stops, `theirs` lists the update, and it is repeated | A retired write cannot lose, except in a cell |
| `merge/concurrent_revert_lacks_child_of_two_parents`, `concurrent_resolutions_lack_child_of_two_parents`, `confirmed_delete_drops_revert_of_both_parents`, `second_resolution_lacks_child_of_two_parents`, `second_resolution_lacks_child_of_equal_deletes` | `ours` restored one parent, and the child returned with the other | `ours` stops at the child. A user's `ours` lists both deletes and restores both parents at once, so the child never waits for its second parent | An unattended `ours` stops before writes that no conflict names |

## The generated histories

| Test | Before | Now | Rule |
|---|---|---|---|
| `random_histories_match_the_oracle` | Exact sets of conflicts, by an oracle that copied the engine's special cases. Choices by the former resolver, or by random rows | The same generator, sizes and 2,000 seeds, but other random numbers. Rows, claims and lost rows are exact, and conflicts must name the oracle's rows. **Weaker:** any further conflict is accepted on a key that was amended, changed or reused, and no choice writes rows | Rules 2 to 6, which [the new oracle](../decisions/merge-oracle.md) compares exactly on one schema, together with what a choice keeps and lists |
| Its check of missed deletes | An insert after one of two deletes had to conflict across a rekey | Deleted. A late delete against a newer delete and insert is the scenario `late_delete_conflicts_with_newer_reinsert` | Two deletes of one row merge |
| `histories_that_meet_open_bugs_still_fail`, `reference_to_a_migrated_and_replaced_parent_conflicts` | 16 pinned seeds, and seed 4891 | [Other seeds](../bugs/fixed/generated-histories.md). The former ones draw other histories now | The former resolver is deleted |

## The child of an undeliverable parent

| Test | Before | Now | Rule |
|---|---|---|---|
| `retired_parent_blocks_branch_merge`, `our_side_of_a_branch_merge_retracts_the_child_of_an_undeliverable_parent` | `merge --on-conflict ours` finishes | It stops at the child, and `resolve --ours` gives the same rows. That is one more stop than in 0.2.0 | An unattended `ours` stops at a foreign key conflict that its own choice reveals |

## Stops that ordinary work no longer meets

| Test | Before | Now | Rule |
|---|---|---|---|
| history `guard::delete_conflicts_with_the_delete_of_a_later_row` | A conflict | It merges to no row. The renamed test also requires the conflict if the first row was moved | Deletes merge |
| `copied_rows::revert_of_a_superseded_delete_is_refused`, `duplicates::later_writes_of_each_side_apply_to_its_own_row` | A stop between two deletes, and then the final rows | The same rows without that stop | Deletes merge |
| `replaced_parents::child_conflicts_with_the_replacement_of_a_parent_that_has_no_primary_key`, `reinserted_parents::child_conflicts_with_another_row_after_a_retraction_without_a_primary_key` | An identical `REPLACE` made another row | A delete and an insert make it, with the same assertions | An identical `REPLACE` is no write |
| Script `replace_of_keyless_parent_conflicts_with_child` | The same | Its `REPLACE` changes a value. `identical_replace_of_keyless_parent_keeps_child` has the former history and requires a merge | The same |

## Two setups that no longer reached their trigger

Both scripts keep their assertions.

| Script | Why its setup failed | Change | Evidence |
|---|---|---|---|
| `storage/rsync_during_collection_loses_rows` | It deleted uncommitted rows in a copy of a template. A copy now keeps inherited work, so there was no garbage to collect | Each round creates its own clone | It still fails on 7ea545e6 with a missing chunk |
| `migration/retirement_during_sync_strands_resolution` | The leader now resolves its conflict in one request, so no retirement could come between two | The commit has 100 more rows, which leaves the resolution to the clone | It still fails on the three builds at hand from before its fix |
