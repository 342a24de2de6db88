# `migrate abort` replayed a child onto another parent

## Who found it

The tester of the core, a model.

## How it showed

The migration gave a key to a new project. An issue of that project was replayed, and belonged to the old project with that key
(`migration/abort_gives_child_to_other_parent`).

## Cause

The conversion dropped the record of a parent in a table whose keys the migration changes, and still converted the write.

## Fix

`has_redirected_reference` checks each written reference of the older schema whose parent table, keys or referenced cells the migration can change. The
lineage must lead from the newer parent to exactly the row that has those values in the older version. Otherwise the commit is skipped and listed.
Skipping every reference to such a table was considered, but one seeded row would then have kept all children from being replayed.

## Cost

Three lookups and one step of lineage for each such reference, and none under other migrations. A reference whose foreign key the migration drops is
skipped if the migration can also change the parents.

## Tests

The script, and variants in `crates/client/tests/client/undo/aborts.rs`.
