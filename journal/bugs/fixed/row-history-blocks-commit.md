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

The first version that landed dropped values in every lookup of a merge. The history simulation was then run with a patch that drops
every superseded value, whatever its size. It failed on about 1 seed in 120: the updates of one push to a `MAX` or `MIN` cell are applied
one by one and gave a wrong value, and the check for replaced inserts compares earlier values. Incoming writes now keep their values, and
a lookup must ask for the dropping.

## Cost

Such a row is read twice if one of its updates is amended. Whole rows of inserts and deletes, tables with a content key and the checks of references still count
in full, and need the hint.

## Tests

`small_commit_is_delivered_after_many_rewrites_of_a_large_cell`, `large_values_of_one_push_all_count_under_a_merge_rule` and the script.
