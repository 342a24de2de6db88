# Open failures of the history simulation

Superseded by [the merge guard](../../decisions/merge-guard.md). The engine that these seeds ran on is gone, and the generated histories draw other numbers now, so the seeds cannot be repeated. Seeds 6157 and 6662 cannot recur, because a choice writes no rows, which both oracles assert. Seed 6638 was a late delete against a newer delete and insert of its key, and is the scenario `late_delete_conflicts_with_newer_reinsert`.

## Who found it

The history simulation, mostly in its first 8,000 seeds.

## How it showed

| Seeds | Failure |
|---|---|
| 2247, 10371 | `theirs` leaves a `moved` conflict of a redirected key |
| 3564, 4888, 7122 | `theirs` is refused for a row that was moved to another content key |
| 4098, 4924, 6380 | So is `ours`, without that cause in the model |
| 4957, 5475, 5784 | `ours` is refused for three other reasons that the model does not confirm |
| 3075, 12818 | A push has an `existence` conflict on a content key that the oracle does not have |
| 7016, 7091 | A reference has a conflict that the oracle does not have |
| 5873 | A row has a `cell` conflict where the oracle has an `existence` conflict |
| 12390 | A `migration` conflict names a row that the oracle does not |
| 6157, 6662 | `theirs` updates or deletes a row, although it must only undo writes |
| 6638 | A late delete and a concurrent insert of its key are both accepted |

## Cause

They were not diagnosed. 6638 and 6662 fail since the checks became exact. 5873 fails since the oracle has the
[rule on undone reinserts](update-of-undone-reinsert-across-rekey.md).

## Fix

None yet. Seed 4891 was an error of the oracle, which overlooked a replaced parent that a migration had made.

## Attempts that failed

For 5873, the exemption of accepted commits was limited to writes all of whose amendments are accepted. The seed still fails.

## Cost

None.

## Tests

`histories_that_meet_open_bugs_still_fail` requires the message of at least one seed of each line.
