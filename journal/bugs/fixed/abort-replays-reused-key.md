# An abort replayed a reused key with the cells of another row

## Who found it

A model, from two unseen seeds of the command model, 100650 and 100804. Both only showed that an abort skipped a reinsert that fitted. Reading the conversion to find the reason showed the rest.

## How it showed

| Aborted migration | Later commits | Result of `migrate abort` |
|---|---|---|
| `DROP COLUMN a` | An exchange of keys, or a reinsert | The rows' cells moved into the preceding columns, without an error. If their types differed, the abort failed |
| `DROP COLUMN a`, or `UPDATE t SET a = NULL` | A key update | The moved row lost its value of `a` |
| `ADD COLUMN` | A reinsert that sets the new column, and then an update or a child of the new row | The reinsert was skipped, and the update or the child reached the former row |
| `ADD FOREIGN KEY` | An insert that refers to a UNIQUE value | The abort failed with `invalid_input` |
| Any | The reinsert of a row that an older version had updated | It was skipped although it fitted |

## Cause

[Recorded operations](../../decisions/recorded-operations.md) gave a write further fields: the whole row of a reused key, the parents by the index of their foreign key, and the kind `Reinsert`. The abort converts each write to the
previous schema, and had not learned of them. It copied the row's bytes and the indexes as they were, and did not count a reinsert as the replacement of a row. The loss in a moved row is older:
its insert looked like that of a new row, which has no value in a dropped column.

Neither model could find this. The command model aborts migrations but changes no key, and its only aborted migration adds a column. The token model changes keys but never aborts.

## Fix

A write that gives a key to another row is replayed only if the migration has copied every column of the table. Otherwise its commit stays on the kept branch, as does one that writes a new column.
Carrying the dropped cells along was rejected on paper. The replay would have to follow each row through all earlier commits, including the bulk writes that list no former keys.

The row of a reused key is checked and converted like an insert. Parents get the indexes of the older schema, and count as unrecorded if it has a foreign key that they do not cover.
The keys of skipped commits come from `RowWrite::is_structural`, so the abort no longer has its own list of kinds.

## Cost

After an aborted `DROP COLUMN` or backfill of a table, a commit that changes one of its keys is no longer replayed.

## Tests

The scripts `abort_replays_key_change_with_other_cells`, `abort_replays_write_to_reinserted_row` and `abort_replays_references_of_older_schema` in `migration/` fail without the fix.
`replayed_delete_returns_with_dropped_cells` tests a suspicion that proved wrong. The two seeds are pinned.
