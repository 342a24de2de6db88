//! One minimized history for each cause of a former difference between the engine and the oracle.

super::pin_histories! {
    confirmed_swap_does_not_hide_a_passed_unique_value:
        HOSTILE 10249 [2, 10, 22, 25, 26, 43, 44];
    confirmed_swap_does_not_hide_a_passed_key:
        RESOLUTIONS 8679 [9, 11, 15, 25, 27, 33, 34, 39];
    confirmed_older_key_change_causes_no_conflict:
        HOSTILE 15090 [2, 6, 7, 9, 14, 21, 30, 44];
    merged_log_does_not_accept_a_reference_that_a_retraction_redirects:
        RESOLUTIONS 1498 [4, 12, 18, 29, 30, 35, 38, 42];
    merged_log_does_not_accept_a_unique_value_that_a_retraction_passes:
        RESOLUTIONS 14820 [12, 17, 22, 37, 47];
    late_bulk_reinsert_of_a_parent_conflicts_with_its_child:
        HOSTILE 7928 [1, 8, 9, 15];
    retracted_bulk_swap_of_identical_parents_conflicts_with_their_child:
        HOSTILE 25972 [2, 3, 6, 15, 16, 17, 18, 32, 47];
    restored_update_that_shifts_an_ordinal_conflicts_with_a_child:
        TRACKER 2915 [6, 8, 9, 10, 16, 19, 21];
    late_key_change_does_not_hide_a_discarded_update_of_a_parent:
        HOSTILE 14981 [0, 7, 13, 15, 20, 34];
    child_conflicts_with_the_revert_of_a_late_insert_of_its_parent:
        HOSTILE 19364 [0, 8, 19, 20, 22, 24, 33, 38, 39, 41];
    child_conflicts_with_the_discarding_of_one_joined_insert:
        HOSTILE 13945 [5, 16, 20, 29, 30, 36, 37, 38, 40, 44];
    key_change_conflicts_with_the_revert_of_one_joined_insert:
        HOSTILE 31430 [0, 1, 2, 3, 6, 7, 8, 10, 15, 17, 19, 47];
    late_reference_to_another_parent_with_the_same_new_key_conflicts:
        HOSTILE 35656 [11, 15, 18, 22, 24, 33, 42, 43, 48, 49];
    late_reference_that_a_migration_clears_conflicts_with_an_update:
        HOSTILE 35449 [5, 10, 11, 21, 43];
    update_supersedes_the_reference_of_an_equal_insert:
        HOSTILE 4796 [1, 2, 12, 20];
    deletes_of_a_group_merge_if_one_had_its_values:
        HOSTILE 10754 [2, 8, 17, 39, 41, 43, 47];
    ranked_copy_merges_with_a_late_update_that_keeps_its_value:
        HOSTILE 8102 [8, 21, 31, 40, 41];
    later_maximum_stands_after_an_earlier_one_returns:
        RESOLUTIONS 19793 [11, 23, 25, 32];
    bulk_swap_ignores_an_update_of_the_former_row_of_a_key:
        HOSTILE 8199 [1, 3, 20];
    delete_merges_with_deletes_at_two_older_versions:
        HOSTILE 30866 [0, 4, 5, 18, 19, 21, 24, 26, 40];
    child_that_a_cleanup_no_longer_drops_conflicts_with_a_swap_of_its_parent:
        HOSTILE 37256 [2, 9, 12, 23, 25, 26];
    equal_inserts_merge_although_one_author_had_a_discarded_move_of_their_parent:
        HOSTILE 44913 [3, 17, 26, 38, 49];
    delete_merges_if_a_published_cleanup_has_dropped_its_updated_row:
        HOSTILE 53233 [3, 4, 5, 7, 13, 15, 41];
    cleanup_drops_a_row_whose_late_updates_cancel_out:
        LATE_MOVES 4657 [23, 26, 29, 46, 49];
    child_conflicts_with_the_discarding_of_a_joined_reinsert:
        HOSTILE 201951 [0, 15, 18, 31, 37, 47, 49, 59, 69, 74, 77, 104];
    equal_inserts_that_refer_to_different_ranked_copies_conflict:
        HOSTILE 202405 [
            0, 14, 15, 16, 17, 18, 19, 20, 21, 22, 37, 38, 40, 41, 42, 44, 45, 47, 49, 55, 56, 64, 70, 87, 116,
        ];
    increment_that_a_later_author_had_discarded_conflicts_with_a_move:
        LATE_MOVES 19397 [4, 6, 10, 11, 12, 19, 25, 27, 33];
    retraction_of_a_late_delete_exposes_a_move:
        LATE_MOVES 15095 [9, 11, 19, 21, 40, 46, 47];
    retraction_of_a_delete_two_versions_earlier_exposes_a_move:
        LATE_MOVES 501698 [1, 3, 4, 6, 13, 14, 32];
    cleanup_drops_a_row_that_a_late_commit_has_only_moved:
        LATE_MOVES 16510 [0, 4, 9];
    merged_log_does_not_accept_a_reference_that_its_base_lacked:
        HOSTILE 300311 [5, 24, 25, 30, 33, 35, 42];
    deletes_of_joined_inserts_together_had_an_update:
        SHORT_WINDOWS 1646 [1, 2, 8, 9, 10, 14, 15, 16, 18, 23];
}

// Each of these fails if the guard reads no further back than the incoming authors' common ancestors.
super::pin_histories! {
    window_has_what_the_author_of_a_retracted_delete_lacked:
        SHORT_WINDOWS 132 [0, 11, 27, 28, 29, 30, 41, 43, 45, 46, 47, 48];
    window_has_the_references_to_a_retracted_parent:
        SHORT_WINDOWS 339 [7, 8, 10, 16, 17, 19, 25];
    changed_status_checks_earlier_writes_against_older_versions:
        SHORT_WINDOWS 851 [1, 2, 6, 8, 11, 12, 14, 16, 18, 23, 24, 25, 26, 27, 28, 30, 35, 37, 39];
}

super::pin_histories! {
    late_commit_between_two_upgrades_redirects_a_reference:
        HOSTILE 54797 [15, 16, 18, 23, 36, 43, 47];
    equal_copy_returns_after_an_unlisted_removal:
        HOSTILE 70500 [3, 7, 8, 15, 17, 19, 40];
    copy_returns_under_a_logged_delete_in_an_unlisted_table:
        HOSTILE 74396 [10, 11, 14, 23, 24, 25, 36, 37];
    branch_takes_late_commits_that_were_checked_against_all_of_its_rows:
        HOSTILE 70122 [1, 5, 8, 14, 17, 19, 21, 32, 46, 47];
    branch_has_not_checked_a_write_that_it_discarded:
        HOSTILE 201132 [5, 21, 22, 23, 39, 40, 48, 50, 73, 77, 81, 82, 96, 97, 107, 108];
    further_move_does_not_hide_a_revert_of_the_moved_row:
        RESOLUTIONS 201013 [2, 3, 10, 23, 25, 44, 47, 57, 58, 61, 69, 70, 85, 88, 97, 109];
    lost_choice_of_an_insert_restores_its_moved_copy:
        RESOLUTIONS 201379 [10, 18, 32, 44, 47, 48, 50, 51, 52, 55, 59, 64, 65, 69, 70, 71, 93];
}

super::pin_histories! {
    returning_source_has_lost_the_update_that_the_author_of_a_copy_had:
        HOSTILE 202279 [2, 3, 5, 7, 23, 29, 30, 31, 32, 33, 39, 49, 54, 56, 62, 64];
}

super::pin_histories! {
    insert_takes_the_key_of_a_removed_copy_under_a_newer_update:
        HOSTILE 302155 [2, 8, 32, 36, 40, 42, 47];
}

super::pin_histories! {
    reference_conflicts_with_a_late_insert_of_its_own_batch:
        HOSTILE 307196 [0, 3, 14, 16, 20, 25, 27];
    delete_conflicts_with_an_equal_source_behind_a_union:
        RANKINGS 515 [1, 5, 14, 16];
    update_conflicts_with_an_equal_source_behind_a_union:
        RANKINGS 210 [0, 21, 22, 25];
    reference_conflicts_with_an_equal_source_behind_a_union:
        RANKINGS 473 [8, 9, 18, 25];
    unlisted_redirect_conflicts_with_writes_that_leave_a_copy_equal:
        RANKINGS 2275 [11, 12, 19, 20, 21, 35, 37, 46];
    delete_of_a_copy_conflicts_with_an_older_change_of_its_key:
        RANKINGS 2241 [1, 5, 26, 29, 35, 44];
    reference_conflicts_with_the_revert_that_selects_an_equal_source:
        RANKINGS 357 [13, 15, 17, 26, 28];
}

super::pin_histories! {
    choice_keeps_a_moved_copy_against_a_concurrent_revert:
        HOSTILE 200306 [6, 7, 14, 15, 21, 41, 47, 48, 49, 50, 53, 55, 61, 63, 65, 76, 81, 82, 87, 91, 92, 101, 105];
    branch_merge_keeps_a_moved_copy_against_a_concurrent_revert:
        HOSTILE 201379 [7, 9, 18, 45, 47, 54, 59, 61, 63, 64, 65, 66, 68, 71, 72, 74, 75, 82];
    choice_that_keeps_another_copy_is_no_revert_of_a_moved_row:
        HOSTILE 201175 [1, 6, 9, 22, 25, 31, 35, 37, 38, 43, 45, 49, 50, 51, 65, 66, 69, 75, 78, 84, 115];
    renumbering_does_not_restore_a_reverted_delete:
        RESOLUTIONS 210166 [
            2, 8, 11, 12, 15, 19, 20, 27, 29, 31, 34, 35, 42, 45, 48, 50, 51, 53, 54, 65, 86, 87, 89, 92, 93, 107,
            108, 111, 112,
        ];
    bulk_child_conflicts_with_the_discarding_of_one_joined_insert:
        RESOLUTIONS 210792 [3, 13, 14, 16, 21, 23, 28, 41, 47, 49, 51, 52, 54, 64, 75, 77, 89, 90, 97, 104];
    branch_wins_after_the_cause_of_a_redirect_is_discarded:
        HOSTILE 10645 [9, 11, 12, 16, 26, 29, 31, 44, 45];
    update_does_not_hide_different_parents_of_equal_bulk_inserts:
        HOSTILE 409729 [7, 11, 16];
    cleanup_drops_an_equal_reinsert_whose_parent_has_another_key:
        HOSTILE 71452 [3, 13, 19, 26, 35, 37, 38, 44, 48];
    insert_does_not_join_an_equal_row_that_replaces_a_late_insert:
        HOSTILE 560107 [4, 6, 15, 17, 22, 38];
    insert_does_not_join_a_row_whose_older_delete_is_discarded:
        HOSTILE 75029 [0, 1, 2, 3, 4, 12, 13, 18, 19, 20, 21, 24, 25, 26, 28, 32, 33, 34, 35, 37];
}
