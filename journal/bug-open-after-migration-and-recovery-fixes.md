# Open faults beside the fixes of migrations and recovery

This is the state at 135be24. Each script below has since been fixed, and its own journal file says how.

## Who found it

Independent testers of the fixes in migrations, in key updates and in the remote, all models.

## How it showed

These scripts pass on f550863 and fail now:

- `published_cascade_becomes_irreproducible` and `overlapping_cascade_is_nondeterministic` (bd75a62).
- `backfilled_count_causes_false_redirect` (ae94f78) and `late_insert_falsely_replaces_union_row` (ef3c7d7).
- `switch_migrates_rows_of_other_branch` (411ac00).
- `hung_disk_blocks_rebooted_voter`, `witness_is_not_restored_after_write_error` and `merge_of_before_recovery_reports_up_to_date`.

These fail on both: `copy_with_lookup_redirects_update`, `joined_deduplication_drops_row`, `split_text_position_redirects_update`,
`late_delete_renumbers_seeded_row`, `late_delete_restores_seeded_row`, `unpublished_conversion_drops_zeros`,
`child_of_moved_row_attaches_to_other_row`, `key_swap_after_backfill_takes_late_update`, `losing_delete_after_key_update_drops_children`
and `second_recovering_clone_drops_rows`.

## Cause

The testers read these from the code, and no patch has confirmed them.

- The cascades: the `NOT EXISTS` in `exclude_moved_rows` makes a key seem to depend on other rows.
- The hung disk: `record_incarnation` stops waiting only on a write error, which a hang never sets.
- The witness: after `remove_witness` the process keeps writing to the unlinked file.
- The second recovering clone: `graft_log` saves a branch behind a graft, except the default branch.

## Fix

None yet. The fixes that caused the first group stay, because the bugs that they removed lost rows without an error.

## Attempts that failed

None were made.

## Cost

None.

## Tests

Only the scripts, which fail. Two checks of the history simulation are too loose to find such false conflicts, and must be made strict:
`may_be_redirected` and `may_lose_cells` excuse conflicts that the simulation used to forbid, and the resolver accepts any `RefusedChoice` for `ours`.
