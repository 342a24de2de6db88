# `migrate abort` let a delete win over a pulled update

## Who found it

The tester of the core, a model.

## How it showed

Another clone updated a column that only the aborted migration had dropped. The replayed delete removed that row without a listing
(`migration/abort_lets_delete_win_over_pulled_update`).

## Cause

The abort confirmed every replayed delete that had merged at the aborted version. That was meant for an update which leaves the row as the delete found
it, but the migration can also have hidden the update.

## Fix

A delete is confirmed only if the migration keeps the row and copies all its cells. Otherwise its conflict makes the abort skip and list the commit.

## Cost

One lookup of lineage for each conflicting delete.

## Tests

The script, and variants in `crates/client/tests/client/undo/aborts.rs`.
