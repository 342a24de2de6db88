# A clone that had read a wrong tail got no warning

## Who found it

The independent check of the client host, by a model.

## How it showed

After a bit had flipped in the daemon's memory, a clone pushed a commit made from wrong rows without a warning. Either another clone had run `verify --repair`, or the
clone had switched to a new branch.

## Cause

A repair removed the mirrors without checking their tails, and the record of a mismatch was named after the remote branch.

## Fix

The record is named after the log under the tail, which all states that continue it share. A repair verifies each tail before it removes the mirrors, and warns its own clone too.

## Cost

A repair hashes each tail once. Each wrong tail leaves a small file.

## Tests

`repair_replaces_a_wrong_delta_that_no_compaction_has_found_and_warns_every_reader` and `new_branch_of_a_wrong_tail_gets_the_warning`. They inject a wrong delta,
and replace two scripts that wrote to the daemon's memory.
