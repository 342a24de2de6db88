# `revert` decided by rows, and not by the status of writes

## Who found it
The merge report, by a model.

## How it showed
Two clones deleted one row. Reverting either commit printed "Nothing to commit", so the row could never return
(`revert_without_row_change_is_dropped`). The revert of a commit of over 10,000 rows could not be reverted if one of its writes had lost a
conflict (`bulk_revert_cannot_be_reverted`).

## Cause
`revert` dropped its commit if no row changed. It relied on that comparison for bulk writes too, because it removed the writes that were
retracted already only from listed ones. A bulk revert therefore retracted such a write again, and its own revert restored it.

## Fix
`revert` commits whenever it has an amendment. For a bulk write, it looks at the rows that later commits have amended, and resets the
settled cells in the amendment's tree.

## Attempts that failed
The first fix made `revert` report a commit for an update whose row has since got another key, although the row keeps the value there. A fuzzer
showed it. That revert is now refused until the key update is reverted. If the key update arrives only after the revert, the value still stays, as it did before.

## Cost
A second revert of a bulk commit looks up each of its rows. The time was not measured. No format changed.

## Tests
`revert_retracts_a_write_that_another_commit_hides` and `revert_of_a_bulk_commit_leaves_out_the_writes_that_have_lost` in
`crates/client/tests/client/undo.rs`, and `update_cannot_be_reverted_after_its_row_has_got_another_key` in `key_updates.rs`.
