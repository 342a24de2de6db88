# Some commits in doubt counted as shared

## Who found it

A model tester of the fixes.

## How it showed

After an unanswered push and a `branch -D`, `ours` retracted the losing write, and an equal write of another clone then conflicted.

## Cause

`record_pushed_commits` stores commits in doubt as pushed, and [the settlement](commit-in-doubt-changes-resolution.md) does not remove them.
They also count as shared if a clone that was ever copied or rebooted had them in doubt before the command, if the pull has only a read token, if a claim
is in doubt too, or if another push gets no answer between the stop and `resolve`. A resolution then writes what it would in a branch merge.
If it opposes another clone's resolution, a later `ours` can restore the older value.

## Fix

No commit counts as private any more. Every `ours` discards the losing write, so the result does not depend on what is in doubt.
The equal write of the other clone builds on a discarded one, and now conflicts in every case.

## Attempts that failed

Settling the commits of copied and rebooted clones lost rows. Removing IDs from the record was not attempted, because it does not say which branch or remote received them.

## Cost

None.

## Tests

`merge/branch_deletion_after_outage_causes_false_conflict` expects that conflict, and the equal value after a choice.
