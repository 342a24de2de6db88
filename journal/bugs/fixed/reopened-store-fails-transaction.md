# A transaction reported a missing chunk after a `chmod` of its clone

## Who found it

A model, with the stress test of clones.

## How it showed

`clone/chmod_fails_open_transaction`: `anabranch_commit` failed with `missing` in an intact clone, and the transaction was rolled
back. The stress test had 11 to 19 such errors in 90 s.

## Cause

A `chmod` looks like a restore in place, so the handle reopens its stores. The transaction compared its snapshot with the current
one through the former stores, which cannot read the inline chunks of the new ones.

## Fix

The comparison reads through both.

## Attempts that failed

None.

## Cost

None.

## Tests

`transaction_commits_after_the_permissions_of_its_clone_were_set` in `crates/client/tests/client/transactions.rs`.
