# A count or a partial copy hid the loss of a row

## Who found it

The migration report, by a model.

## How it showed

A late commit made a cleanup delete a row, `sync` exited with 0, and the row was gone. The same file without its count or
its copy of one cell gave a `migration` conflict. The scripts are `partial_copy_hides_dropped_row`,
`partial_copy_hides_removed_bystander` and `count_hides_row_dropped_by_rebuild`.

## Cause

The check of late commits asked only whether a row has any successor after the migration. A row of `users` that holds an
issue's owner, or the counter that counted a comment, was such a successor.

## Fix

A row that leaves its table is traced with its cells, through all migrations up to the checked one
(`retained_cells.rs`, `lost_cells.rs`). It is a conflict if a written value reaches no successor, or if the row loses what it
had kept and no other table gains most of it. Columns that no row could retain are dropped on purpose, and do not count.
The rule only adds conflicts, and changes no row, so it also covers published migrations.

The same mistake hid the loser of a deduplication that copies one row for each key, as with `row_number()` in a common table.
Its key exists in the output, so it passed for represented. A derived row now counts only if it has the values of its source,
apart from aggregates. A row without lineage that a late row replaces is an affected row.

## Attempts that failed

None was built and removed. Two rules were rejected on paper. Requiring a copy of the whole row refuses a move that omits a
column. Judging only the written cells accepts `INSERT INTO labels SELECT id, state` before a cleanup by `state`, because the
written cell survives while the row does not.

The line between a move and a tombstone is a judgement: a move retains more columns than the row loses values. A
tombstone that copies most of a row counts as a move.

## Cost

A late write to a column that a move omits is now a conflict, which `--ours` accepts. A late row that leaves its table is
traced up to three more times. That time was not measured. No format changes.

## Tests

`crates/client/tests/client/late_losses.rs` adds each of seven counts and partial copies to four kinds of cleanup, in one
file and in two, and asserts that the conflict stays and that a whole move still merges. The oracle requires the conflict
where a row is left with its earlier copies, and forbids it where the row stays in its table or moves whole.
