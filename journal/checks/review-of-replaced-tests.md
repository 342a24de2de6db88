# Review of the tests that the merge rules replaced

Two models read [the replaced tests](replaced-tests.md) and [the changes for a faster CI](../decisions/ci-duration.md). A third later read every change to an existing test since then, including
the oracle, the simulation and the two client models. None read tests that it had written, and they ran few of them. None found a passing test that accepts a misplaced write,
but not every test is as strict as before. This page lists what remains to be made strict again. [A later page](restoring-weakened-checks.md) describes the excuses of the oracles, the resolutions of uncommitted changes and the ten unattended choices, which have been restored.

Only the changes to the Rust oracle have been read, and not its first version. Nobody else has read the new scripts, the Rust tests of the command line, five scripts of two parents,
two scripts on outages, or the two tests of an undeliverable parent.

## Weaker tests of merging

| Tests | What they no longer catch |
|---|---|
| The token model | A resolution of uncommitted changes is optional, so its writes may be present or absent. So is a stashed write whose row a listing names in the commit after it |
| The command model | Its ledger excuses a late delete against a newer reinsert, a delete that cancels an insert, and a delete under another key, as the rules do. A `--sql` write that repeats a value counts as seen by every author of a newer version who had that value, and a NULL by every such author |
| The command model's user | An abandoned branch merge counts as a success. After six equal `--sql` scripts, or a refusal with that hint, it chooses a side, so statements that never end a conflict pass |
| `an_undone_move_still_depends_on_an_unrelated_migration` | Its inverse passed on 0.2.0 |
| `history/simulation` | It accepts extra conflicts on amended, changed and reused keys. Its 17 pinned seeds draw other histories now |
| Ten tests in `resolution_children`, `replaced_parents` and `late_redirects` | They assert the listing, but no longer run an unattended choice |
| `undo::abort_of_an_unrelated_migration_changes_no_row`, `remote/recover_refuses_published_conversion` and the controls of two migration scripts | They accept more than one path |
| Five scripts of two parents, `abort_keeps_provisional_parent_with_zero_counter` | The state of their bug no longer arises |

Both models [bound what a choice may discard](../decisions/scope-of-choices.md), and check the winner's writes after `--sql`. The token model's bound admits any earlier write that meets a discarded
one, if it also meets a concurrent write, a discarded write or a later delete. In 47 scenarios, the command `repeat` requires that an earlier choice has listed every row and cell that the repeated
statements change. Behind a `REKEY` it compares only the table and the column.

## Corrections of the oracles

Each of these made a checker accept more. None lets a write disappear from a row that exists, or pass to another row.

| Correction | Why it hides no loss |
|---|---|
| Concurrent deletes merge unless a key change precedes one | No row remains, and the check of removals still compares the writes that the authors had |
| The token checker keeps concurrent inserts with different cells as two rows, instead of failing | It still fails if both remain under one key |
| It counts a row that a migration has dropped as deleted | That only lets a delete find no row |
| A migration may drop a row whose cells each have the published value or the published writes, also under another key | A late write that changes a dropped value still fails the check |
| A ranked copy or a group inherits no write, and only its values are compared | The token checker still follows the copy's source |
| The conservative rules for a reused source and for a reference to a copy without lineage are wider | They excuse only a conflict that the engine adds. The second is wider than its name: it accepts any `existence` conflict of a row whose reference to a ranking was ever updated |
| Branches may need a second round of merges to converge | Their final rows are still compared |
| The simulation follows key changes before it compares two rows | It still requires the conflict if the first keys differ |

The tests that [deletes and an identical `REPLACE`](replaced-tests.md#stops-that-ordinary-work-no-longer-meets) changed reach their former final rows. Three of them
changed their history to keep a real replacement, and a new script has the former one.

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
| `lazy::costs` | The growth of a single sync's bytes, which was 1.9 times, because it adds up eight syncs. Three operations [miss the factor of 1.5](../decisions/lazy-clone-costs.md) as expected failures, and three limits on requests rose by one or two |
| The comparison of lazy and full clones in the models | Any difference after a forced retirement, if the lazy run keeps the model's properties |
| `fuzzing::mutated_requests` | A mutation that stalls the leader for less than 5 s |
| Three `*_blocks_local_commit` scripts | A commit that blocks in another call than a sleep |
| Tests that stop no node | Elections and failovers that load would cause with the default timeouts |

## The changes from 1b4d5aa1 to 8c7d0628

A model that had written none of these changes read the differences of all tests and scripts, including the tests inside source files. It ran only the simulation.

### One more excuse for an amended row

24dc771d raised the simulation's count from 18,408 to 18,409. **The pin is as strict as before, and hides no wrong result.** The oracle, its excuses and the seeds are unchanged.
A temporary switch restored the former computation of a catch-up's effects, and that alone gave 18,408 again.

The additional case is the claim of commit 25 in seed 69. It deletes a row of `t5`, reads `t1`, and is pushed with five earlier commits. Both builds refuse that push:

| | Effect of entry 4 on `t1` | Refusal of the push |
|---|---|---|
| Before | Two trees, as for a bulk write | `stale_read`, which the simulation accepts without a count from any claim that has missed a commit |
| Now | Changes of single rows, with the same root hash | Four `existence` conflicts. The oracle requires three of them |

The fourth conflict is the excused one. Commit 1 reverts the insert of row 4 of `t5`, while the other side keeps that insert and deletes the row. Neither side has the row, so it is conservative, but not new.
The clone's next pull reports the same conflict in both builds, which then accept the same commits. With all preparations discarded, seed 69 gives the present entries and conflicts exactly.

Only two more of the 2,000 seeds have other counts, and neither has another excuse. In seed 1979 two `existence` conflicts replace a `stale_read`, and in seed 1639 a clone fetches one more version.

### The other changes

No test was deleted or ignored, and no seed or timeout changed. All twelve scripts that left the expected failures keep their commands and assertions.

| Test | Change | Verdict |
|---|---|---|
| `sync_advances_the_mirror_once_its_daemon_has_fallen_behind` | It expects one advance in 260 syncs instead of two in 60, because the product's limit rose from 24 entries to 256 | **Slightly weaker.** The count is still exact, but a mirror that advances only once now passes. Two advances need about 520 syncs |
| `migration/lazy_clone_with_work_fills_local_table_after_retirement` | It expects the row `1,unpushed` instead of `1,old` | As strict. The former value was the bug of `outdated_lazy_clone_fills_local_table_without_own_work`, and a full clone reads its own work too |
| `migration/lazy_clone_without_exact_rows_migrates_after_backup_branch` | The stale clone writes another table, because it is no longer refused with work in the migration's input | As strict. The assertion is unchanged. `lazy_clone_behind_two_migrations_migrates_after_backup_branch` requires the refusal with the former work, and `outdated_lazy_clone_fills_local_table_like_full_clone` the new rows |
| The model's merges | One in twelve also compares indexed lookups with the plain ones | Stricter. It merges with the same records as before |
| `catch_up_of_a_preparation_costs_only_the_commits_that_have_passed_it` | It is no longer expected to fail | Stricter |
| The tests of feeds, metered scripts and the script worker, and `block_checkpoints` | They follow changed types, and the feed tests gain assertions | As strict |

## Leads without a test

The authors and the tester saw these, or inferred them from the code.

| Lead | Source |
|---|---|
| `--sql` after `--ours` kept a deleted row, apparently without listing the delete | One random history, which no model has reproduced |
| Above about 170,000 colliding identical rows, the merge reports conflicts instead of renumbering | A run with 200,000 rows |

## Five scripts changed after 7b4b76bf

A model that had written none of them ran each script and its control once. All controls pass.

| Script | Verdict |
|---|---|
| `storage/rsync_during_collection_loses_rows` | As strict. It passes now, and ends with a missing chunk on 7ea545e6. That error occurs in a setup command, so its exit status is 2 |
| `migration/retirement_during_sync_strands_resolution` | As strict. It fails on two builds from before its fix. The present build resolves twice, and only once in the control, so the retirement still overtakes the resolution. The leader's own resolution of a small push is outside this script |
| `clone/unread_pipeline_result_of_serve_loses_outcome`, `clone/unread_result_of_serve_is_lost_behind_lock` | As strict. Their histories without the control are unchanged, and fail as pinned on a build without 00951e97. The former controls needed that reverted commit. The new ones read the results and reject a second report, but no longer isolate the pipeline or the lock as the cause |
| `storage/emptied_segment_crashes_node` | **It was weaker:** a node that ran without serving passed. The review restored the tester's assertion of three serving voters, which now follows the scrub instead of a sleep of 10 s. The script still ends with SIGBUS |

By reading, no script added since 7b4b76bf depends on timing without `require_idle_machine`. The two scripts of `serve` that lack the call wait for data on a socket, and `serve` locks an outcome until it has written the receipt.
Both gave the same results in six runs of each mode, at a load average above 80 on 32 cores.
