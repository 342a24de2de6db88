# An abort and a repeated migration doubled a local write

## Who found it

The tester of the core, a model.

## How it showed

With another branch at the aborted version and a local statement that reads synced rows, a local increment counted twice
(`migration/repeated_migration_doubles_local_increment`).

## Cause

The abort moved the write to the older tables, but not into the record of the input that the newer tables already account for.

## Fix

The abort gives that record the restored tables too.

## Cost

None.

## Tests

The script.
