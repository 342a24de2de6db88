# A late key update was missed for a row that a migration copies without lineage

## Who found it

The tester of the core, a model. The revert and the chains of two migrations were found while fixing it.

## How it showed

A migration copied `users` through a common table. A late swap of two primary keys gave a newer update of Ann to Bob
(`late_key_swap_through_common_table_redirects_update`), and so did a late revert of such a swap. A late key update brought
back a row that a newer commit had deleted (`late_key_update_through_common_table_undoes_delete`). No conflict was reported.

## Cause

The search for redirects identifies a source row by its key, and took only a delete for the end of that identity. A swap
consists of updates of the kind `FormerKey`. After a plain key update the former key is absent, so the source counted as
deleted, and two deletes merge.

## Fix

A source is replaced if an incoming commit deletes it, updates its key, or undoes such a write. It has moved if its key
was updated, or if an earlier migration's redirect says so. Both tests follow the row back to the oldest written version
(`merge/consequence/redirects.rs`).

## Attempts that failed

None.

## Cost

No row or format changes. The rule decides only whether commits are accepted.

## Tests

In `crates/client/tests/client/late_query_shapes.rs`: `primary_key_update_of_a_source_conflicts_with_a_write_to_its_copy`,
`late_revert_of_a_key_swap_conflicts_with_a_write_to_a_copy`, and `deletes_of_a_source_and_of_its_copy_merge` for the absence
of false conflicts. The two scripts are in `crates/cli/tests/regressions/migration`.
