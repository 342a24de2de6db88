# Review of the tests that the merge rules replaced

Two models read [the replaced tests](replaced-tests.md) and [the changes for a faster CI](ci-duration.md). Each read only tests that it had not written, and ran almost nothing.
Neither found a passing test that accepts a misplaced write, but not every test is as strict as before. This page lists what remains to be made strict again.

Nobody else has read the Rust oracle, the new scripts, the Rust tests of the command line, or the last replacements: five scripts of two parents, two scripts on outages, and the
two tests of an undeliverable parent.

## Weaker tests of merging

| Tests | What they no longer catch |
|---|---|
| The token and command models | They excuse any listed write of the losing side, so a choice that discards unrelated work passes. They skip the check of the winner's writes after `--sql`, and match listings loosely for uncommitted writes |
| The command model | Its ledger has four new excuses: repeated updates, a late delete against a newer reinsert, a cancelled reinsert whose delete lost, and a delete under another key. An abandoned branch merge counts as a success |
| Command seed 24, `an_undone_move_does_not_depend_on_an_unrelated_migration` | Both passed on 0.2.0 and are now expected failures |
| `history/simulation` | It accepts extra conflicts on amended, changed and reused keys. Its 17 pinned seeds draw other histories now |
| Ten tests in `resolution_children`, `replaced_parents` and `late_redirects` | They assert the listing, but no longer run an unattended choice |
| `undo::abort_of_an_unrelated_migration_changes_no_row`, `remote/recover_refuses_published_conversion` and the controls of two migration scripts | They accept more than one path |
| Five scripts of two parents, `abort_keeps_provisional_parent_with_zero_counter` | The state of their bug no longer arises |

About 25 further tests asserted that a write is gone, but not that it was listed. The scenario command `repeat` now requires that an earlier choice has listed
every row and cell that the repeated statements change, and 47 tests use it. It found no unlisted write.

## Tests that now require the outcome of their former bug

The rules chose these outcomes, and each discarded write is listed. They are redefinitions and not fixes.

- An unattended `ours` discards the other side's insert or child: seven `ours_deletes_insert_*` scripts, five with a new child of a renamed parent,
  `ours_deletes_child_of_rekeyed_row`, `ours_deletes_child_of_replaced_keyless_parent` and `ours_undoes_unlisted_key_update_of_child`.
- A stop is required: `ours_in_recovery_conflicts_with_later_edit`, `revert_is_refused_for_directly_deleted_child_after_retirement`, `uncommitted_reinsert_conflicts_with_child`,
  `equal_assignment_conflicts_after_ours_retracts`, `replace_of_keyless_parent_conflicts_with_child`, `keyless_parent_conflicts_after_bulk_reload`,
  `equal_deletes_conflict_after_one_to_many_migration` and `obsolete_conflict_stops_after_rekey`.
- A merge is required where a conflict was: `late_delete_misses_insert_after_rekey` and `delete_of_other_version_misses_insert_after_rekey`.
- These left the expected failures with another assertion: `branch_deletion_after_outage_causes_false_conflict`, `ours_deletes_insert_after_uncommitted_move_across_migration`
  and `ours_delete_is_refused_against_reinsert_after_rekey`.

## Weaker tests of other areas

| Tests | What they no longer catch |
|---|---|
| `pin_conversion` | The chunk and byte counts of the clone with uncommitted changes |
| `fuzzing::mutated_requests` | A mutation that stalls the leader for less than 5 s |
| Three `*_blocks_local_commit` scripts | A commit that blocks in another call than a sleep |
| Tests that stop no node | Elections and failovers that load would cause with the default timeouts |

## Leads without a test

The authors and the tester saw these, or inferred them from the code.

| Lead | Source |
|---|---|
| A child that moved to a parent of the same commit, and was deleted by a cascade through it, does not return with the grandparent | Reading |
| `--sql` after `--ours` kept a deleted row, apparently without listing the delete | One random history |
| `--as-of` before a separating commit of 0.2.0 shows an identical row under another ordinal, or is refused | Seeds 17, 23 and 26 of `released_histories_merge_alike` |
| Above about 170,000 colliding identical rows, the merge reports conflicts instead of renumbering | A run with 200,000 rows |
