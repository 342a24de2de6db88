# A commit in doubt changed the result of a resolution

## Who found it

The model tester of the operator's tools.

## How it showed

A node paused during a conflicting sync. A later `ours` then lost an acknowledged assignment, or an equal write conflicted. After an outage, `theirs`
opposed another clone's `ours`, and `--on-conflict ours` restored an older value.

## Cause

A commit stays in doubt if one attempt got no answer, even if the next one is refused. It then counted as shared, so its conflicts were resolved as
those of a branch merge, with retractions and confirmations.

## Fix

A pull that meets a conflict settles the commits in doubt, and then merges again. It does not do so if the clone was ever copied or
rebooted (`fence_id`) and had commits in doubt before the operation, because its original may have them too.

## Attempts that failed

The first version settled the commits of every clone, and was reverted. The unpushed commits of a copy became private although the original had them.
Neither resolution then confirmed its winner, so opposite choices lost both writes, and seven `opposite_resolutions` tests failed.
A model tester found that. The version's two tests used a reboot to cause the doubt, which cannot be told from a copy of the disk. They now kill a push.

## Cost

One settlement, one more fetch and one more merge. Some commits [still counted as shared](commits-in-doubt-count-as-shared.md).

## Tests

The two `commit_in_doubt` tests in `crates/client/tests/client/crashes/push_marks.rs`, `merge/node_pause_changes_result_of_ours`,
`merge/node_pause_causes_false_conflict_after_ours` and `merge/outage_lets_older_value_replace_acknowledged_one`.
`merge/opposite_resolutions_in_copied_clone_lose_both_writes` guards against the first version.
