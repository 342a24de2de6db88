# A backup changed its hard-linked copy

## Who found it

A tester of the operator's tools, a model.

## How it showed

`remote/backup_overwrites_hard_linked_copy`. After `cp -al latest monday` and another backup to `latest`, `monday`
restored the newer rows.

## Cause

The manifest and the store are written in place.

## Fix

`backup` refuses a directory whose manifest has another link, before it writes anything.

## Attempts that failed

None.

## Cost

Backups must be rotated without hard links.

## Tests

`backup_does_not_change_a_hard_linked_copy` in `crates/server/tests/remote/backup.rs`.
