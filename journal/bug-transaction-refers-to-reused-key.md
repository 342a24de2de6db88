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

## Attempts that failed

Failing whenever the parent has changed was rejected on paper, because updates of a parent are common.

## Cost

A transaction with a new reference reads the log entries that were added while it was open; not measured. It also fails, and must be
repeated, if an uncommitted key update of its parent was committed meanwhile, or if a resolution amended the parent.

## Tests

`new_child_of_an_open_transaction_keeps_its_parent_or_fails` and the script.
