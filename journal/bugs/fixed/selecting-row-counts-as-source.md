# A row that only ranked the copied row counted as its source

## Who found it

An independent tester of the migration fixes, a model.

## How it showed

`migration/second_ranked_copy_passes_update_to_other_row`: a migration copied the second member of each team. A late commit promoted that
member, and a newer update of the copy passed to the other one without a conflict.

## Cause

A changed row counts as a source of every copy that vanishes without it. The second rank also vanishes without the first, so the promoted
member was a source before and after the change.

## Fix

As for [a changed lookup](lookup-selects-another-winner.md), the query runs once more, with the former values of the selecting columns in
the updated rows. A stored row whose other copied cells differ from that result is the copy of another row (`list_reranked_rows` in
`execute/attribution.rs`). A copy whose key contains the primary key of its source needs no such test.

## Attempts that failed

The first version compared no cell whose column had changed in any row, so a rename in another group hid the change
(`unrelated_rename_hides_reranked_copy`, by another model tester). Such cells are now compared with each other column restored alone.

Asking whether the source's own changes explain those of the copy was rejected on paper. It fails if the commit also renames the member.

## Cost

One more evaluation of the affected groups for each 65,536 updated rows, and at most one for each changed selecting column. Changes of
two such columns that cancel each other can be a false conflict.

This does not tell two candidates apart if they differ only in selecting columns that the late commit changes.
[Source keys](ranked-copy-passes-to-other-row.md) do.

## Tests

`row_that_only_selects_the_copied_row_is_not_its_source` in `crates/client/tests/client/late_query_shapes.rs`, and the script.
