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

## Limits

A graft of an earlier release has no such mark. Only `theirs` ends these conflicts, and the write must be repeated.

## Tests

`migration/child_of_undeliverable_parent_passes_to_former_row` and `migration/delete_misses_row_that_undeliverable_commit_rekeyed`.
