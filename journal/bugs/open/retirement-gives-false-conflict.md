# A retirement can turn a harmless older edit into a conflict

## Who found it

The [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs), while its unrelated write edited every team.

## How it shows

`migration/retirement_gives_false_conflict_for_unread_cell`: a clone migrates while it lacks an edit of a cell that no migration reads, and updates a
copy of that row. The update merges, but conflicts once the older version is retired. Nothing is lost, and `theirs` lists the write.

## Cause

If a key is no plain copy of the source's cells, `find_key_inputs` takes all of them for its inputs once the lineage is released.

## What to try

The plan's selecting columns are a smaller set. They do not hold for an irreproducible migration, which shares this code. It was not attempted.

Seed 3845 of the generator fails with such a conflict for a reference, and is the only one of the seeds 3,600 to 4,799 that fails. By the code,
`list_input_columns` there takes every column of the joined table for an input. That was not confirmed.

## A reference beside an undeliverable insert

`merge/undeliverable_insert_blocks_later_reference`: a clone that still has an undeliverable insert refers to another row of that table, whose keys a migration has changed. The reference records
no origins, since the clone's branch has retired the older version, and a graft has no values. The guard therefore cannot prove that the inserted row did not have that key.
A `sync` before the reference removes the insert, and then there is no conflict.

## A second case

The independent test of the fixes of merges found `migration/retirement_gives_false_conflict_for_unrelated_parent`. A clone migrates while it lacks the rename or
the delete of any project, and inserts a comment on an issue whose key comes from its project's. That conflicts after a retirement, which must be forced if the
remote knows the clone. The code before [the guard failed closed](../../decisions/identity-fails-closed.md) merged it, as it did a comment on the wrong issue.

Without lineage, the guard cannot tell which project fed the key. Recording the redirects of the commits from before an upgrade would tell. It was not attempted.
