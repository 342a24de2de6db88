# A failed `fetch --complete` still converted the clone

## Who found it

The tester of the core, a model.

## How it showed

After the failure, the commits of a deleted remote branch could not be merged, and a clone of a retired version could neither read nor migrate.

## Cause

The command shared the rule of a repair, which keeps what remains of a branch that no remote can restore. It saved that state and cleared the cache.

## Fix

The command refuses without a change, and its hint names `sync --migrate` or the merge of the branch. It still converts the clone if the remote has lost
the history of the current branch, because `push --recover` needs a full clone. A [later fix](completion-took-recreated-branch-for-restore.md) tells that from a branch that was deleted and created again.

## Attempts that failed

None.

## Cost

None. It was not timed.

## Tests

clone/failed_completion_strands_commits_of_deleted_branch.sh and
clone/failed_completion_keeps_retired_lazy_clone_from_migrating.sh.
