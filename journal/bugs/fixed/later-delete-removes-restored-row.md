# The delete of a later row removed the row that returned to its key

## Who found it

The token model.

## How it showed

A row was deleted, and another row was inserted under its key and deleted too. The reverts of that insert and of the first delete
succeeded, but the row did not return. A row whose key update lost a conflict disappeared in the same way.

## Cause

A delete names only a key, and the newest write to a key decides whether it has a row.

## Fix

The revert is refused until the second delete is reverted. A resolution that returns a row to its former key also retracts the
losing side's insert and delete there.

## Attempts that failed

Refusing the revert after any later delete broke the documented revert of a write that other commits hide. It is refused only if
no insert stands between the two deletes.

## Cost

If the table has later deletes, a revert reads the later writes of each row that it restores.

## Tests

`revert_of_a_delete_is_refused_while_a_second_delete_of_its_key_stands` and
`row_returns_to_a_former_key_under_which_another_row_was_inserted_and_deleted` in
crates/client/tests/client/resolution_actions.rs, and the script merge/delete_of_reverted_insert_removes_former_row.sh.
