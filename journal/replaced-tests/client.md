# Replaced tests of the client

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
