# `merge origin/main` blamed a late key change for an accepted update

## Who found it

The independent check by random command histories, by a model.

## How it showed

`migration/merge_of_remote_reports_false_migration_conflict`: a clone without own work got three `migration` conflicts between commits that the remote had accepted.

## Cause

The check compares the merged rows with a baseline that has only the late deletes. A key change with a cascade leaves that baseline with an orphan, so
it fell back to the state before the merge. That also lacks the writes that were not late, whose effects were then blamed on the late ones.

## Fix

The fallback is the merged state without the late writes.

## Attempts that failed

None.

## Cost

One more trial of the migration in that case. It was not timed.

## Tests

The script.
