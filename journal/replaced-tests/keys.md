# Replaced tests: key changes, identical rows and copied rows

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
