# A child or a delete missed the row that an undeliverable commit had given its key

## Who found it

A model tester, with hand-written histories.

## How it showed

A clone replaced or renumbered a row at version 1, migrated, and wrote at version 2. Version 1 was then retired by force. A new child passed to the row that still had the key on the remote,
and a delete was acknowledged although the row stayed under its former key.

## Cause

The check of references skips a push whose commits descend from each other, and a graft counts as an ancestor. The graft also recorded a key change as a plain insert or update.

## Fix

A graft marks the arrival of a key change, which makes a later write to that key conflict. A reference conflicts if a graft among its ancestors has written the parent's key, unless its commit
names a parent entry at or after the retirement. Its author then had the remote's row.

For a copy without lineage, any write of a graft in the same merge that can select another source makes the writes and references of such authors conflict.

## Limits

A graft of release 0.2.0 has no such mark, and its nonce tells it from a newer one. If it has two updates in one table, or a removal and another write, each write to that table
conflicts if its author had the undeliverable commit. `migration/delete_misses_row_that_released_graft_rekeyed` tests that.
[Equal copies](undeliverable-commit-selects-equal-copy.md) have their own page. Only `theirs` ends these conflicts, and the write must be repeated.

## Tests

`migration/child_of_undeliverable_parent_passes_to_former_row`, `migration/update_passes_to_copy_that_undeliverable_commit_replaced` and `migration/delete_misses_row_that_undeliverable_commit_rekeyed`.
