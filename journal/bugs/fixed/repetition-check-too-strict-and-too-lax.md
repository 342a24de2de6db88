# The check for repeated commits refused correct logs and missed two cases

## Who found it

Testers of the [fix for commits that applied twice](commit-applies-twice-after-reset.md), and an existing retirement test.

## How it showed

1. After `migrate abort`, revisions before the retraction on the kept branch failed with `conflict`, and so did the merge of a `retired-version-1` branch.
2. `push --upgrade` looped if over 64 MiB lay between an original and its retraction.
3. A squash of +1, +1 and -1 was dropped without a report, after a copy had pushed the first two commits.
4. The revert of a reworded commit had no effect if a copy had pushed the original.

## Cause

A log may have an original and its replacement if it also has the retraction, but 1 and 2 checked a part of the log that ends before it. In 3, one exact match won over all others. In 4, the revert amended a graft, which has no writes.

## Fix

1. Reads of a part of a log use `History::allow_repetitions`.
2. A request names the originals that a later request retracts. The names travel in a graft with the ID of one of the request's commits, which the remote skips, so no format changes.
3. A repetition is exact only if it matches one commit, and all of its originals have its writes.
4. A repetition that an incoming commit amends is reported, and kept on a branch.

## Attempts that failed

None in code. A commit that announces the retractions before the originals would have stayed in every log.

## Cost

As before the check existed, a revision between an original and its retraction shows both writes, and so does the remote between two such requests.

## Tests

`undo.rs` has tests for 1, 3 and 4. Case 2 needs 72 MB, and was checked by a script only.
