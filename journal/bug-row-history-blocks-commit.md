# A long history of one row blocked a small commit

## Who found it

The report on guards, by a model.

## How it showed

`row_history_blocks_small_commit`: a commit of one short cell was refused with `limit` for good, after others had rewritten a cell of
1 MB in that row 300 times (50 times with `request_memory_mib = 128`).

## Cause

The merge held the old and the new value of every concurrent write of the row.

## Fix

Once the writes of a row exceed 1 MiB, a merge drops each large value that a later update has superseded, unless that update is
amended (`timeline/superseded_values.rs`). The hint of a refusal now starts with `pull`, after which the new commit is concurrent with nothing.

## Attempts that failed

Loading only the written columns was rejected on paper, because a commit to the large cell itself would stay blocked.

## Cost

Such a row is read twice if one of its updates is amended. Whole rows of inserts and deletes, and tables with a content key, still count
in full, and need the hint.

## Tests

`small_commit_is_delivered_after_many_rewrites_of_a_large_cell` and the script.
