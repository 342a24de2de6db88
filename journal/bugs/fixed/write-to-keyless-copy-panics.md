# A write to a copy in a table without a primary key made the merge panic

## Who found it

The independent check by random command histories, by a model.

## How it showed

`migration/pull_panics_on_write_to_keyless_copy` and `migration/node_panics_on_write_to_keyless_copy`: the clone exited with 101, and the node
answered `internal`. That hit 10 of 80 random histories.

## Cause

The candidates for a copy's key named the columns of the producer's content key. The guard read only the table's hidden primary key, and indexed a
map with the missing columns.

## Fix

The candidates name only those key columns that reach the output with their inserted values. The guard reads them from the base row unless the
primary key has them all. A missing cell matches every row, and no map is indexed.

## Attempts that failed

None. The report had already shown that the content key of the output is not enough, since a later statement can drop or replace it.

## Cost

One more read of the base row for such a write, if its author lacked a change of the source table. It was not timed.

## Tests

The scripts, `write_to_a_group_without_a_key_merges_with_a_write_to_another_group`, and the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs).
