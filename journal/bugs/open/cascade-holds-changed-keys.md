# A statement holds each changed key that has a foreign key action

## Who found it

The report on admitted issues, by a model.

## How it showed

An `UPDATE` of 200,000 referenced values of 200 bytes needs 717 MiB with `ON UPDATE CASCADE`, and 407 MiB without. The difference is 1.6 kB for each row, also at twice the rows.

## Cause

While keys shift, one value can be the old key of one parent and the new key of another, so no action may run before all rows are updated. Until then `ReferenceTracker` holds each change, and `RowOrigins`
each original cell. Only a `DELETE` can run its actions early.

## Options

None was built. Refusing at the memory limit would take away statements that succeed today on a large machine. A fix has to keep both structures in the store: the changes can be an external sort, but the origins are
read and written by key.

## Tests

`sql/cascading_key_update_memory`, which fails.
