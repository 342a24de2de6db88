# A sync after a partial recovery dropped the only copy of older commits

## Who found it

A tester of the operator's tools, a model.

## How it showed

`remote/sync_after_partial_recovery_drops_older_commits`: the older clone's sync succeeded, and 44 acknowledged commits were in no
log afterwards.

## Cause

A request with commits did not require the clone's last entry, because the remote checks their parents. After a partial recovery
the remote has those parents without their ancestors.

## Fix

Every request requires the last entry that the clone knows the upstream to have had.

## Attempts that failed

None.

## Cost

About 35 bytes and one lookup for each push; not measured.

## Tests

`older_clone_does_not_sync_past_a_partial_recovery` in `crates/client/tests/client/backups.rs`.
