# `migrate abort` replayed a write on another row

## Who found it

The tester of the core, a model.

## How it showed

A commit gave key 1 to a new row, and wrote a new column, so the abort skipped it. The next commit updated the new row and
gave it a child. The abort replayed that on the old row with key 1 (`abort_replays_write_on_other_row`).

## Cause

A commit was skipped only if it did not fit the older schema or conflicted there. Its copy follows no skipped commit, so
nothing conflicted.

## Fix

The replay records the primary keys that skipped commits insert, delete or give to another row, and the referenced values that rows
acquire in them (`upgrade/reassigned_keys.rs`). A later commit that writes such a key or refers to such a value is skipped too,
and so are uncommitted changes. The branch `aborted-migration-N` keeps them.

## Attempts that failed

The first version missed the key updates that a bulk write lists in a tree of their own. An independent tester, a model, showed that
(`abort_replays_write_after_key_swap_in_bulk_write`).

## Cost

An abort replays fewer commits. If updates write only some columns of a composite key, equal values in the written ones count as a
reference. The keys of skipped commits are held in memory.

## Tests

`crates/client/tests/client/aborted_keys.rs`, and the script in `crates/cli/tests/regressions/migration`.
