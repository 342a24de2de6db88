# A commit in doubt changed the result of a resolution

## Who found it

The model tester of the operator's tools.

## How it showed

A node paused during a conflicting sync. A later `ours` then lost an acknowledged assignment, or an equal write conflicted. After an outage, `theirs`
opposed another clone's `ours`, and `--on-conflict ours` restored an older value. Unpushed commits are also in doubt after a reboot of the clone's host.

## Cause

A commit stays in doubt if one attempt got no answer, even if the next one is refused. It then counted as shared, so its conflicts were resolved as
those of a branch merge, with retractions and confirmations.

## Fix

A pull that meets a conflict settles the commits in doubt, and then merges again.

## Attempts that failed

None.

## Cost

One settlement, one more fetch and one more merge. The commits still count as shared if the pull has only a read token, if a claim is in doubt too, or if
another push gets no answer between the stop and `resolve`.

## Tests

The two `commit_in_doubt` tests in `crates/client/tests/client/crashes/push_marks.rs`, `merge/node_pause_changes_result_of_ours`,
`merge/node_pause_causes_false_conflict_after_ours` and `merge/outage_lets_older_value_replace_acknowledged_one`.
