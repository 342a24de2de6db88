# A newer write passed to another row of a ranked copy

## Who found it

Two model testers of the migration fixes.

## How it showed

A migration copied the second member of each team by name, and only that name. A late rename gave that rank to another member, who
then had the first one's newer phone number. So did a late insert into a joined table that every copied cell reads.

## Cause

The source of a copy without lineage was inferred from the cells that change when rows are left out or restored. Here, the
same change of a cell could come from an update of the source or from another source.

## Fix

The query of an `INSERT` is also compiled with further columns: the primary keys of the rows that supply the new key, carried through
subqueries, common tables and views (`compile/source_keys.rs`). If a late commit changes a copy, that query runs on the old and the new input.
A copy whose source keys differ belongs to another row. Nothing is stored from it, so plans, lineage and root hashes stay as they were.

## Attempts that failed

Storing such lineage was rejected on paper, because published migrations would become irreproducible.

The fix compares every row that supplies the key. A model tester showed a false conflict when a user moved to another team that gives
the same key, and a missed one when the team alone supplies it. Both are still open. A second version let a row that is looked up by its primary key
yield to the row that refers to it, and passed keys through `DISTINCT` and `GROUP BY`. Another model tester showed that it gave an update to the wrong row,
and a false conflict for the latest order of each user (`ranked_lookup_passes_update_to_other_row`, `late_order_conflicts_with_copy_of_its_user`), so it was undone.

## Cost

Two more evaluations of the affected part of the query for each 65,536 changed copies. No key passes through `DISTINCT`, `GROUP BY`, a compound
query or a recursion. That was not built: keys would have to survive the removal of duplicates. If one of those follows the ranking, only the [earlier inference](selecting-row-counts-as-source.md) applies, with its gaps
(which [a later fix](copy-passes-without-redirect.md) has closed).

## Tests

`rename_that_gives_the_second_rank_to_another_row_conflicts` and `insert_into_a_lookup_that_every_cell_reads_conflicts_only_if_it_selects_another_winner`
in `crates/client/tests/client/late_query_shapes.rs`. The scripts `migration/renamed_second_rank_passes_update_to_other_row` and
`migration/late_insert_into_copied_lookup_selects_other_row`. `migration/late_change_of_lookup_row_with_equal_key_conflicts` is an expected failure.
