# A late write to a lookup table replaced the winner of a deduplication

## Who found it

The tester of the core, a model, as a lead without a script.

## How it showed

A migration kept the first user of each login, ordered by the title of the user's team. A late commit renamed a team. Another
user then won, the former winner was dropped, and a newer update of it applied to the new one. No conflict was reported.

## Cause

Only changed rows of the tables that supply a copy's key were traced. Here none of those had changed.

## Fix

If a column that selects rows has changed in a table that the query only looks up, the query runs once more with the former
lookup tables. A stored row whose copied cells differ from that result is the copy of another row
(`list_reselected_rows` in `execute/attribution.rs`). Cells that depend on a lookup, an aggregate or a recursion are not compared.
If that leaves no cell, and the key does not identify the source, those that read a lookup are compared after an update of its selecting columns.

## Attempts that failed

The first version took the traced source table for a lookup, and reported false conflicts for the elements of a list.

A related lead stays as it is: `SELECT l.login, u.name FROM logins l JOIN users u ON u.id = l.user_id` with a late swap of
`user_id`. The copy is still made of the same `logins` row. The query and the change have the same shape as an issue that
moves to another project whose name it looks up, which must merge.

## Cost

One more evaluation for such a late commit. Two candidates whose copied cells are all equal are not told apart. Where every copied cell reads the
lookup, such an update can be a false conflict, and an insert or a delete there is left to [source keys](ranked-copy-passes-to-other-row.md). Including those made a plain join conflict.
They are examined in a lookup that no copied cell reads (`late_lookup_insert_passes_update_to_other_winner`, by another model tester).

## Tests

`lookup_that_selects_another_winner_of_a_deduplication_conflicts` and `cell_that_depends_on_a_lookup_changes_without_a_conflict`
in `crates/client/tests/client/late_query_shapes.rs`.
