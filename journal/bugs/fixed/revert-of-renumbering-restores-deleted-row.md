# The revert of a key update brought back a deleted row

## Who found it

The tester of the core, a model. The case of many keys was found by reading the first fix.

## How it showed

`revert_of_key_update_restores_deleted_row` and `delete_of_undone_key_loses_only_children`: a row was deleted under its new key, and
returned under the old one when the key update was undone.

## Cause

That of [the concurrent delete](delete-under-undone-key.md), whose fix covers both scripts. It recognized a moved row by its original key,
which a commit of more than about 1,000 key updates and `resolve --sql` do not record.

## Fix

Every insert of a key update has a mark among its relative columns, which commits of format version 2 lack.

## Attempts that failed

None.

## Cost

Five more bytes in each such write. In a commit of more than about 1,000 key updates, other inserts into that table count too.

## Tests

`renumbering_of_any_size_cannot_be_reverted_after_a_delete_of_one_of_its_rows` and the two scripts.
