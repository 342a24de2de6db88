# `ours` gave a child to the row that replaced its parent at a retired version

## Who found it

An independent tester of the migration fixes, a model.

## How it showed

`migration/ours_at_retired_version_gives_child_to_reinserted_parent`: a late commit deleted a user with its grants, and gave the key to
another user. After the retirement, `ours` kept our update of a grant, which then belonged to the new user.

## Cause

A delete at a retired version cannot be undone, so the resolution writes the child again. That write follows the parent's delete, and passes
the check of references.

## Fix

`ours` is refused if the other side deleted the parent at a retired version, and the migrated row under that key differs from ours.
If a migration has since rekeyed the parent's table, any delete in that table counts. If it has copied the table, the difference suffices.

## Attempts that failed

The first version stopped at a migration that changed the parent's key, and so missed the delete.

## Cost

The user chooses `theirs` and repeats the write. After a rekey or a copy, `ours` can also be refused if the parent was only updated
(`migration/ours_is_refused_after_unrelated_delete_in_rekeyed_table`, an expected failure).

## Tests

`child_is_not_written_again_for_a_row_that_replaced_its_parent` in `crates/client/tests/client/retired_writes.rs`, and the script. For a rekey,
`child_is_not_written_again_for_a_rekeyed_row_that_replaced_its_parent` and `migration/ours_at_retired_version_gives_child_to_rekeyed_parent`.
