# The record of a query for the greatest key could be missing

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it showed

Two clones ran `SELECT max(id) + 1`, and later inserted equal rows with that key. The rows became one, as they did before [that record](key-from-query-fuses.md) existed,
if a migration had replaced the table by a copy in between, or if the disk had been full during the query.

## Cause

The file `numbered-ID` names the table by its ID, which a copy does not keep. A query that could not create the file still answered.

## Fix

A state write that adds schema versions first marks the copies of each marked table. A copy is a table that takes over the name, or one that is filled from the table and whose last key column
is computed or is a copy of the marked key. A table without a primary key passes the mark on, because a rebuild can span two migrations.
A query takes no lock, so the write marks them once more afterwards, and a query that creates a file marks the copies in the versions after its own.

A query that cannot create the file fails with the file system's error, unless it may not write the clone at all.

## Attempts that failed

These were rejected on paper.

| Option | Problem |
|---|---|
| Follow the lineage back at each insert | Each command that inserts would compile the migrations of its clone |
| Mark every table that depends on a marked one | A backfill from a marked table would make the equal seeds of its target conflict |
| Flags in a preallocated file | An overwrite needs space on a copy-on-write file system, which is where the creation of an empty file usually fails |

## Cost

A state write that adds versions lists the clone's directory twice, and reads the plans only if a table is marked. Other writes compare two numbers. Not timed.
On a disk that cannot create an empty file, the first query for a table's greatest key fails. Later ones, and all other queries, still answer.

## Limits

The mark moves only forward with the clone's own migrations. It does not reach the original after an aborted migration, or a copy on another branch that has the same version number.

## Tests

sql/key_from_query_before_table_rebuild_loses_insert.sh, sql/key_from_query_on_full_disk_loses_insert.sh, and
`query_for_the_greatest_key_counts_for_the_copies_of_its_table` in crates/client/tests/client/transactions.rs.
