# A slow `CHECK` on a merged row stalled the pushes of all databases

## Who found it

The report on leads, by a model.

## How it showed

`remote/check_on_merged_row_stalls_all_databases`: two cheap writes merged into a row whose `NOT LIKE` took about 9 s, and every
other push waited.

## Cause

A push was classed as expensive by its own writes only. The constraints of the merged rows then ran in the pipeline that all
databases share.

## Fix

The pipeline estimates the cost of the constraints that search text as the square of the length of the cells that they read. Above
2^24 it returns the push, which then takes the path of bulk commits on a thread of its own.

## Attempts that failed

None. An instruction limit was rejected, because SQLite counts one `LIKE` as one instruction.

## Cost

A write to a row with more than 4 KiB in such a constraint is merged twice and waits for other expensive pushes to its branch; not
measured. The estimate does not cover long text that a constraint builds from numbers.

## Tests

`push_whose_merged_row_has_an_expensive_check_is_merged_only_after_a_preparation` in `crates/history/tests/history/cost.rs`, and
`merged_row_whose_check_is_expensive_is_accepted_or_conflicts_like_any_other` in `crates/client/tests/client/conflicts.rs`.
