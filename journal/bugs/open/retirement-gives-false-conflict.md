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
