# Replaced tests: references, parents and late redirects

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
