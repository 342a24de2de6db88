# A copy with hard links wrote to the original's state

## Who found it

The report of admitted faults, by a model.

## How it showed

`clone/hard_linked_copy_shares_state`: after `cp -al`, the original pushed the copy's commit or lost its chunks.

## Cause

The state file is overwritten in place, so both directories had one state, but new segments went to only one of them.

## Fix

A clone whose state file and sentinel both have another link refuses to write or collect. Reads still work.

## Attempts that failed

None. Giving the writer its own state file was rejected on paper, because the store's references are overwritten in place too.

## Cost

The original refuses too, until one of the two is deleted or copied without links.

## Tests

`storage/moved_stores.rs`.
