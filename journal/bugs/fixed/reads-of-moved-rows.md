# Reads were lost when a row was replaced or changed its key

## Who found it

The clients report, by a model.

## How it showed

`sql/replace_after_read_loses_update` and `sql/key_update_after_increment_loses_update`. Two read-modify-writes merged
as equal assignments.

## Cause

Reads are kept by key, and a row that leaves its key is a delete and an insert. The insert of a `REPLACE` was tested
against the earlier scans with its new values, which had left the scanned range. A key update carried nothing to the new
key.

## Fix

The statement remembers what was read of each row that it removes, and an insert of that key inherits it. A key update
carries the row's logged reads to the new key: those of the statement, of the transaction and of the working set. It
also carries the columns that earlier statements read, for later writes. Foreign key actions and upserts use the same
path.

## Attempts that failed

The first fix left the reads of a key update's `RETURNING` under the old key (`returning_of_key_update_loses_update`, by
an independent tester, a model).

## Cost

A column that an earlier statement only filtered on moves with the row too, so two clones that both update such a row
and give it the same key can conflict. No format changes. The speed was not measured.

## Tests

`read_counts_for_a_row_that_one_statement_removes_and_writes_again` and `reads_move_with_their_row` in the sql crate,
and `increment_counts_as_a_read_after_a_later_transaction_has_moved_its_row` in the client crate.
