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

## Cost

Up to 139 bytes in the clone's state, whose format 3 has one more field, and a hash for each deleted parent. After more than 32 concurrent
deletes, any change of the parent fails the transaction, which can be repeated.

## Tests

`concurrent_child_does_not_pass_to_an_uncommitted_reinsert` in crates/client/tests/client/transactions.rs, and the script.
