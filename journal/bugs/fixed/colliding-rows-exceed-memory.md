# Rows that collide in one key exceeded the memory limit

## Who found it

The report on admitted bugs, by a model.

## How it showed

`migration/colliding_rows_exceed_memory_limit`: 1.5 million rows with one key needed 493 MiB under `--memory-limit 128M`.

## Cause

A group was collected in memory, because the lineage entry of each member depends on the smallest one.

## Fix

A second reader of the sorted records finds the smallest member of a group of over 1 MiB, and the first then streams the members. The
sort record now orders them as the lineage does. A propagation that meets a larger group than its memory allows runs in bulk.

## Attempts that failed

None.

## Cost

A task with such a group reads its records twice. An interrupted migration of an earlier release restarts its step. The speed was not measured.

## Tests

The script measures the memory. `group_that_is_read_twice_has_the_result_of_one_in_memory` in `migrate/tests/migrate/resources.rs` checks
the rows and the lineage.
