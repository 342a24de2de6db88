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

## Leads without a test

The authors and the tester saw these, or inferred them from the code.

| Lead | Source |
|---|---|
| `--sql` after `--ours` kept a deleted row, apparently without listing the delete | One random history, which no model has reproduced |
| Above about 170,000 colliding identical rows, the merge reports conflicts instead of renumbering | A run with 200,000 rows |
