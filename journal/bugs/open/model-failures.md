# Open failures of the model tests

## Who found it

The two models, after they were changed to rely on the writes that a resolution lists. A model read the minimized histories, and
inferred the causes from them.

## How it showed

| Seed of the command model | Failure |
|---|---|
| 1731 | A branch merge leaves out a write of a version that was retired by force. Until that merge is pushed, a new child of the written row has a false conflict that only `theirs` wins, and `migrate abort` moves its commit to a branch |
| 2126 | One side has reverted an identical row, and the other has reverted that revert. `ours` also discards and lists a third identical insert of the key, instead of moving it |
| 192 | A delete conflicts with a delete and a reinsert, but merges with them if a migration precedes the reinsert |
| 966 | A choice against a `MAX` cell discards a later write to it only if that has the same schema version |
| 1344, 20040 | A conflict that a later delete has made obsolete is reported only if a migration precedes that delete |
| 100278 | One side reverts an insert, and the other deletes that row and reverts the delete. That is a conflict only within one version, so `ours` keeps and lists the row only there. The model does not see this difference of the listings, and reports one of the rows |
| `SEED_9102` | A discarded update of the winning side returns only if a migration separates it from the other updates of its row |

Two failures are errors of the models, and the rows are right in each.

| Seed | Error of the model |
|---|---|
| Command 2350 | It takes the delete of a reinserted issue for a delete of the restored issue of that name, which has another key |
| Command 2400 | It does not record a statement that assigns a counter, so that value looks like a discarded increment |

[Later runs](../../checks/long-runs-of-the-merge.md#the-other-failures) found more of these kinds, and the token seeds 100584 and 101744. [The fixed failures](../../decisions/scope-of-choices.md) have their own page.

## Cause

The last five follow from the rules, which apply to each schema version separately. An unrelated migration can therefore change a
conflict or what a choice discards. Every discarded write is listed in both runs. The model reports a difference of rows without a difference of
the listings as another kind of failure, which only seed 100278 has.

A graft records the writes of the commit that it replaces, and every descendant counts as having had them. A commit that follows the merge never had them.

## Fix

None yet.

## Attempts that failed

Counting every trial that another conflict ends as undecided fixed `SEED_9102`, but [broke four other tests](../fixed/search-blames-unrelated-insert.md#attempts-that-failed).

## Cost

None.

## Tests

`commands_that_meet_open_bugs_still_fail` and `an_undone_move_still_depends_on_an_unrelated_migration`.
