# A child of an open transaction changed its parent

## Who found it

The tester of the clients, a model.

## How it showed

`commit_attaches_child_to_reused_key`: a transaction inserted a child, and a pull renumbered the parents before `COMMIT`. The child then
belonged to another row.

## Cause

`COMMIT` checked only that some row has the key. The write then descends from the key update, so no merge compares the two.

## Fix

`COMMIT` fails with a serialization error if a key update or an amendment that only one of the two states has concerns the parent's key,
or if a referenced UNIQUE value has passed to another row (`sql/moved_rows.rs`). It also fails if another transaction has taken a key that
this one used in passing, because that key is marked in the read log.

The same holds for a committed delete of the parent whose key is inserted again, and in the other direction: the references that other
transactions have added are compared with the keys and UNIQUE values that this one reuses. A delete and an insert of one key between
two commits are an update of one row, here as in a merge.

## Attempts that failed

The first fix checked only the committing transaction's references, and only against key updates. Two model testers found both gaps.

Failing whenever the parent has changed was rejected on paper, because updates of a parent are common.

## Cost

A transaction with a new reference reads the log entries that were added while it was open; not measured. It also fails, and must be
repeated, if an uncommitted key update of its parent was committed meanwhile, or if a resolution amended the parent. A transaction that deletes a parent with children,
or reuses a referenced value, also reads the concurrent changes of the child tables.

## Tests

`new_child_of_an_open_transaction_keeps_its_parent_or_fails`, `open_transaction_gives_no_concurrent_child_to_another_parent`,
`new_child_of_an_open_transaction_fails_if_its_parent_was_replaced`, the script, `commit_attaches_child_to_reinserted_key` and `open_key_update_takes_concurrent_child`.
