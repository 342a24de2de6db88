# Open failures of the model tests

## Who found it

The two models, after they were changed to rely on the writes that a resolution lists. A model read the minimized histories, and
inferred the causes from them.

## How it showed

| History in `model/tokens/open_bugs` | Failure |
|---|---|
| `concurrent_cascades_cannot_be_reverted` | Two clones update a row and then delete it by different cascades. None of the four commits can be reverted |

| Seed of the command model | Failure |
|---|---|
| 24, 1101 | `ours` supersedes a write of a retired version, and lists nothing |
| 141 | `resolve --sql` in a branch merge at a retired version hints at `sync`, which does not help |
| 177 | `--on-conflict theirs` stops a branch merge at a consequence of a migration |
| 299 | `ours` discards the other side's newest write to a cell, and reveals its write at an older version instead of ours |
| 355 | Both sides have reverted an identical row. Their merge conflicts, and `ours` leaves one row too many |
| 192 | A delete conflicts with a delete and a reinsert, but merges with them if a migration precedes the reinsert |
| 966 | A choice against a `MAX` cell discards a later write to it only if that has the same schema version |
| 1344 | A conflict that a later delete has made obsolete is reported only if a migration precedes that delete |
| `SEED_9102` | A discarded update of the winning side returns only if a migration separates it from the other updates of its row |

The 16 open histories of the token model and six open seeds of the command model pass with the [merge guard](../docs/merging.md).

## Cause

The last four follow from the rules, which apply to each schema version separately. An unrelated migration can therefore change a
conflict or what a choice discards. Every discarded write is listed in both runs.

## Fix

None yet.

## Attempts that failed

None.

## Cost

None.

## Tests

`edits_that_meet_open_bugs_still_fail`, `commands_that_meet_open_bugs_still_fail` and `an_undone_move_still_depends_on_an_unrelated_migration`.
