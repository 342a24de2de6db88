# The parent of a kept branch's tip had each replayed commit twice

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model, with a generator of commuting writes.

## How it showed

After `migrate abort`, a branch that started at `aborted-migration-2~1` had a replayed increment twice. The tip of the kept branch and the current branch were right.

## Cause

The log of the kept branch has the copies, the originals, and a last commit that retracts the originals. `~N` names a prefix of the log, and one that leaves out the last commit has both.
The same holds for every branch that has merged the kept one.

## Fix

The search for `~N` collects the originals whose retraction it leaves out. If the prefix has one of those and its copy, the revision names the newest remaining commit with its ancestors.
So `aborted-migration-2~1` is the state before the abort.

Refusing such a revision would also have refused the diff of the last commit. Keeping the retraction would have made that diff empty, and is impossible for a prefix with only some of the originals.

## Attempts that failed

None.

## Cost

A revision that leaves out such a retraction reads the log back to where the originals forked. Others read nothing more. Not timed.

## Tests

`migration/parent_of_kept_branch_doubles_replayed_increment`, and `migration/revisions_of_kept_branch_have_each_increment_once`, which has every revision, a merge on the remote and a merge of an earlier revision.
