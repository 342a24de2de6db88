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

## Attempts that failed

None.

## Cost

The user chooses `theirs` and repeats the write. The delete is not found if a migration has since rekeyed or copied the parent's table.

## Tests

`child_is_not_written_again_for_a_row_that_replaced_its_parent` in `crates/client/tests/client/retired_writes.rs`, and the script.
