# Replaced scripts of `ours`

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
