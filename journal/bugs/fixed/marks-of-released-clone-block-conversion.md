# Failed syncs of 0.1.0 kept a clone from being converted

## Who found it

The model tester of the operator's tools.

## How it showed

`clone/failed_syncs_of_released_clone_block_conversion`: after about 1,000 commits with failed syncs under 0.1.0, every command failed
because the clone's state exceeded 32 KiB.

## Cause

0.1.0 added a mark for each unanswered push until the state was full, and the conversion adds fields.

## Fix

A mark covers all earlier commits, so only the newest 256 are read. That holds for every format and for saved branches, since an
earlier conversion or a `switch` can have kept the long list.

## Attempts that failed

None.

## Cost

None.

## Tests

`marks_that_fill_a_state_file_are_reduced_to_the_newest` in `crates/client/src/storage/push_progress.rs`, and the script.
