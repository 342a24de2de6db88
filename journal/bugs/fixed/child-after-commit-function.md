# A child that followed `anabranch_commit` took another parent

## Who found it

The tester of the clients, a model.

## How it showed

`child_after_commit_function_takes_other_parent`: a transaction read a parent's key, another one renumbered the parents, and the first
called `anabranch_commit` and inserted a child with that key.

## Cause

The function takes the clone's lock and so moves the transaction to the newest rows. Later statements were checked only by their scans,
and the lookup of a foreign key is none.

## Fix

A later statement fails with a serialization error if it adds a reference to a row that another transaction has changed.

## Attempts that failed

None.

## Cost

Such a transaction also fails if only another cell of the parent changed, provided that it had read some changed row before the function.

## Tests

The script and `child_after_a_commit_function_fails_if_its_parent_was_renumbered`.
