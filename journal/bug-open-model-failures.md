# Open failures of the model tests

## Who found it

The [token model](model-test.md#the-token-model), the command model and the history simulation. A model read about 130 minimized
histories of the token model and grouped them. The list is not complete, and the causes are inferred from the histories.

## How it showed

| History in `model/tokens/open_bugs` | Failure |
|---|---|
| `update_wins_on_row_of_other_insert` | After a choice between two inserts of one key, an update of the losing row can win its cell in the other row |
| `restored_key_update_keeps_null_of_losing_delete` | A key update that a second resolution restores has copied the NULL of a delete that has lost |
| `later_choice_keeps_null_of_earlier_one` | One choice sets a reference to NULL, and the next choice of that merge restores its parent |
| `child_of_rekeyed_parent_stays_deleted_after_key_collision` | A cascade stands after a resolution between two key updates to one key is undone in part |
| `revert_of_delete_is_hidden_by_resolving_delete` | The revert of a delete has no effect if `resolve --sql` has deleted another row under that key |
| `update_passes_to_swapped_row_across_migration` | An update lands on another row if a swap is undone beneath a migration that converts the keys |
| `choice_undoes_unlisted_delete_of_same_commit` | A row that wins against a delete also restores its other parents that the same commit deleted, without listing them |
| `undone_swap_loses_child_across_migration` | `theirs` against a swap loses our new child if a migration has rebuilt its table |
| `restored_child_passes_to_reinserted_parent` | A child that returns across a conversion of its keys refers to a row that took the key of its deleted parent |
| `fused_insert_refers_to_swapped_parent` | Two inserts of one key across a conversion of keys hide a swap of their parents |
| `revert_of_delete_is_hidden_by_later_delete` | The revert of a delete succeeds without effect if another row has had that key and was deleted |

| Seed of the command model | Failure |
|---|---|
| 1101, 1303, 3015 | `ours` restores a row with the cells of an undeliverable commit |
| 966, 1184 | A reverted update returns after several choices. The model may be wrong |
| 1344 | A late delete of a retitled row merges with the reinsert of an untitled one. The keys differ, so the model may be wrong |
| 1372 | A revert conflicts with a resolution only without an unrelated migration. The rows are equal |
| 1932, 1995, 3077, 3205 | A reverted write is visible after its revert has lost on one branch and further choices followed, two of them by `--sql`. The model may be wrong |
| 2123 | After a retirement, `ours` for a reinsert keeps an increment that the other side made under the row's new key |
| 2571 | A note that has lost to a delete and a reinsert is visible after `theirs` in a later conflict of its issue. The cause is unknown |
| 3179 | A choice restores a row with the content key of another, and their UNIQUE conflict refuses both sides and `--sql`. The hint asks for a commit, which the model cannot make |

Of seeds `1400..3400`, 31 failed in release candidate e41e0361, and 15 after the fixes that were derived from that range, with a model that was then too lenient. Of seeds `0..13334`, 164 failed before them:
41 lost a write or a delete, 63 showed a losing write, 6 updated a deleted row, 27 depended on an unrelated migration and 27 stranded a clone. At e745c485, 121 of them fail, with 24, 60, 6, 30 and 1 of those kinds.
[Split rows](bug-delete-of-split-row-retracts-other-updates.md) and
[updates that moved no row](bug-choice-undoes-updates-that-moved-no-row.md) were bugs of the product. Most stranded clones were
[errors of the model](bug-command-model-ignores-hints.md). The seeds in which an unrelated migration has an effect were not minimized.

The history simulation has [its own list](bug-failures-of-generated-histories.md). [Seven earlier seeds](bug-command-model-confuses-rows.md) were errors of the command model.

## Cause

A commit stores a key update as a delete and a copy of the whole row, and a foreign key action as plain writes. A resolution
or a revert has to infer which writes belong together.

## Fix

None yet.

## Attempts that failed

For the first history, a write was made to conflict if a key update of its source row had been undone or restored since. That fixed it, but
gave false conflicts where a migration derives the same key from the row under its other key, as `REKEY` does. The third narrowing still
differed from the oracle in 9 of 2,000 simulated histories. The other failures were not attempted.

For `revert_of_delete_is_hidden_by_later_delete`, `revert` was made to refuse if a different row had taken the key, or if a resolution had deleted it. That fixed the
history, but took away a documented use, in which the later writes stand (`revert_of_a_superseded_delete_merges_with_a_concurrent_delete`). The
[search for actions without a cause](bug-actions-without-cause.md) was run on the histories with a NULL or a cascade. It only retracts writes, so it cannot correct a copied NULL,
and it cannot tell a NULL of the unfinished resolution from one that `--sql` assigned.

## Cost

None.

## Tests

`edits_that_meet_open_bugs_still_fail`, `commands_that_meet_open_bugs_still_fail` and `histories_that_meet_open_bugs_still_fail`.
