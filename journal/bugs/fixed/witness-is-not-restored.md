# A voter stayed without a witness after a write error

## Who found it

A tester of the remote's fixes, a model.

## How it showed

`remote/witness_is_not_restored_after_write_error`. A later restart of the process waited for a voter that was down.

## Cause

The node removed its witness while it could not store an incarnation, and kept writing to the unlinked file.

## Fix

The writer creates the file again after the first batch that it took after the removal. A counter of removals, locked
while the file is removed or created, keeps an earlier batch from undoing a later removal.

## Attempts that failed

None.

## Cost

One more uncontended lock for each batch.

## Tests

The second half of `voter_that_cannot_write_lets_a_voter_without_a_witness_resume` in
`crates/consensus/tests/cluster/disk_faults.rs`.
