# `anabranch_commit` replaced the snapshot of its transaction

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`commit_function_loses_update`. A transaction read two counters, and wrote and committed one at a time. It overwrote
what another connection had stored in the second.

## Cause

The function and DDL take the clone's lock, and move the transaction onto the current rows. Later writes were never
compared with the snapshot that it had read.

## Fix

If the transaction has read none of what others committed meanwhile, it is as if it had begun later. Otherwise it keeps
those changes, and a later statement that reads or writes one of them fails with `40001`.

## Attempts that failed

None. Failing in the function itself was rejected on paper, because most transactions end right after it.

## Cost

The function compares the two snapshots if another transaction has committed. Above 10,000 changes of a table, or after
DDL, all its rows count as changed. No format changes. The speed was not measured.

## Tests

`commit_function_keeps_the_isolation_of_its_transaction` in the client crate.
