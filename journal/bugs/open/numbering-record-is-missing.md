# The record of a query for the greatest key can be missing

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it shows

Two clones run `SELECT max(id) + 1`, and later insert equal rows with that key. The rows become one, as they did before [that record](../fixed/key-from-query-fuses.md) existed, in two cases.

| Script | Between the query and the insert |
|---|---|
| `sql/key_from_query_before_table_rebuild_loses_insert` | A migration has replaced the table by a copy |
| `sql/key_from_query_on_full_disk_loses_insert` | The disk, which refused the query's file, has space again |

## Cause

The file names the table by its ID, which a copy does not keep. A query that cannot create the file still answers.

## What to try

A migration could create the file of each table that it fills from a recorded one. A query could fail if the file cannot be created in a clone that is not read-only, but queries work on a full disk today.
Flags in a preallocated file would need no space. None of these was attempted.
