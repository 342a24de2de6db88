# `sync --migrate --on-conflict theirs` failed on an uncommitted row

## Who found it

The independent test of the fixes of merges, by a model.

## How it showed

An uncommitted row violated a constraint that the published migration adds. Every attempt failed with `constraint`, and the clone's commits were not delivered until that row was corrected or committed.

## Cause

A failed migration records conflicts only for commits, so the policy had nothing to resolve.

## Fix

If the commits pass, `sync --migrate` with `theirs` takes the failures that name a row with an uncommitted change, and pulls with them as conflicts of the uncommitted changes. The choice discards
and lists those writes as it does committed ones. It applies only to the working set on which the migration has failed, so a correction that arrives in between is kept.

## Attempts that failed

Storing the failures in the stopped merge was rejected on paper. It needs a new format, and a user who reads the error can simply edit the row.

## Cost

One more pull and one more attempt of the migration for each list of failures. A failure that names no changed synced row, such as one of a local table, still ends the command.

## Tests

`migration/theirs_does_not_finish_sync_with_failing_uncommitted_row` and `migration/theirs_discards_only_failing_uncommitted_writes`.
