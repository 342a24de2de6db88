# Open failures of the model tests

## Who found it

The [token model](model-test.md#the-token-model), the command model and the history simulation. A model read about 130 minimized
histories of the token model and grouped them. The list is not complete, and the causes are inferred from the histories.

## How it showed

| History in `model/tokens/open_bugs` | Failure |
|---|---|
| `update_passes_to_swapped_row_across_migration` | An update lands on another row if a swap is undone beneath a migration that converts the keys |
| `choice_undoes_unlisted_delete_of_same_commit` | A row that wins against a delete also restores its other parents that the same commit deleted, without listing them |
| `undone_swap_loses_child_across_migration` | `theirs` against a swap loses our new child if a migration has rebuilt its table |
| `restored_child_passes_to_reinserted_parent` | A child that returns across a conversion of its keys refers to a row that took the key of its deleted parent |
| `fused_insert_refers_to_swapped_parent` | Two inserts of one key across a conversion of keys hide a swap of their parents |
| `revert_of_delete_is_hidden_by_later_delete` | The revert of a delete succeeds without effect if another row has had that key and was deleted |
| `restored_row_ignores_concurrent_delete` | A losing cascade restores a row that a third clone had deleted, if that conflict had been resolved automatically |

| Seed of the command model | Failure |
|---|---|
| 166, 254 | An update stays visible although its side lost an `existence` conflict of an older version |
| 187 | An update that changes a content key is lost when `ours` restores its row against a newer delete |
| 194 | A late delete meets no conflict with a row that was deleted and inserted again after a rekey |
| 150, 418, 474, 477, 479, 521, 545, 724, 734, 806, 841 | Not diagnosed, and without a test. 724 strands a clone with an invalid commit |

| Seed of the history simulation | Failure |
|---|---|
| 3075, 12818 | A push has an `existence` conflict on a content key that the oracle does not have |
| 3564 | `theirs` is refused for a row that was moved to another content key |
| 10371 | `theirs` leaves a `moved` conflict of a reference |
| 12390 | A `migration` conflict names a row that the oracle does not |

## Cause

A commit stores a key update as a delete and a copy of the whole row, and a foreign key action as plain writes. A resolution
or a revert has to infer which writes belong together.

## Fix

None yet.

## Attempts that failed

For the first history, a write was made to conflict if a key update of its source row had been undone or restored since. That fixed it, but
gave false conflicts where a migration derives the same key from the row under its other key, as `REKEY` does. The third narrowing still
differed from the oracle in 9 of 2,000 simulated histories. The other failures were not attempted.

## Cost

None.

## Tests

`edits_that_meet_open_bugs_still_fail`, `commands_that_meet_open_bugs_still_fail` and `histories_that_meet_open_bugs_still_fail`.
