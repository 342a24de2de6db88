# The child of a concurrent transaction passed to a row that reused its parent's key

## Who found it

The tester of the clients, a model.

## How it showed

`sql/child_attaches_to_uncommitted_reinserted_key`: one transaction added a grant for a user, while another deleted that user and inserted a
different one with the same key. Both succeeded, and the new user had the grant.

## Cause

Between two commits the working set keeps only the net change of a key, which is an update.

## Fix

The clone's state counts the deletes of rows in referenced tables, and has digests of the last 32. So does a transaction's log. `COMMIT` fails
with a serialization error if the parent of a concurrent reference has changed and may be among the deletes since the transaction began.
`REPLACE` of a primary key is no such delete, and an equal reload changes no row.

## Attempts that failed

The first version kept the digests in the working set. A clean clone then had a working set object, which a repair cannot restore from the
remote, so they moved to the state. A mark in the read log was rejected on paper: that log is cleared whenever the rows equal the committed
ones, and it does not tell whether the delete preceded the transaction.

The tester of the fixes, a model, found two faults of the second version. Many deletes in one table counted for all tables
(`unrelated_deletes_fail_transaction_with_new_child`), and `reset --hard` counted for none (`child_passes_to_insert_after_hard_reset`).

## Cost

About 170 bytes and a few for each table in the clone's state, whose format 3 has one more field, and a hash for each deleted parent. If 32
deletes follow a concurrent one in the parent's table, any change of the parent fails the transaction, which can be repeated. So does a
`reset --hard`, unless it discards only plain updates of that table (`hard_reset_of_update_fails_transaction_with_new_child`).

## Tests

`concurrent_child_does_not_pass_to_an_uncommitted_reinsert` in crates/client/tests/client/transactions.rs, and the script.
