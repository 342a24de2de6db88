# An insert joins an equal row that another log had not had

## Who found it

The command model in seed 5483, and the oracle in hostile 560107.

## How it showed

- A pushed branch reverts the insert of a `KEEP` row, and inserts an identical one, which takes the free ordinal. A forced retirement makes the revert undeliverable. The merge into `main` has one row instead of two.
- An insert has joined an equal late insert. A choice discards the late one, and a late update gives an older row that key. The insert now joins the older row, without a conflict, if the two sources are equal in every cell.

## Cause

The guard finds both violations, and then takes them for accepted, because a log has had the same writes. But that log had another base row. In the first case it had the revert, and in the second another source with the same bytes.

## Fix

No log has accepted a violation about the base row if this merge has derived that row from another source, or if its author had an undeliverable write to the source.
Where a retirement has released the lineage, any graft counts, but only for an insert that cannot join the base row.

## Tests

`migration/insert_joins_row_of_undeliverable_revert` and `merge/insert_joins_equal_row_that_replaced_late_insert`, and the pinned history hostile 560107.
