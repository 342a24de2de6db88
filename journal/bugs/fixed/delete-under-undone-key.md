# A delete under a row's new key was lost when the key update was undone

## Who found it

The [token model](../../decisions/model-test.md#the-token-model).

## How it showed

One clone gave a row a new key and later deleted it. Meanwhile another clone's resolution or revert undid the key update. Both merged
without a conflict, and the row stayed under its old key (`delete_under_undone_key_is_lost`).

## Cause

A delete agrees with the retraction of its row's insert, since both remove the row. The insert of a key update is different, because its
retraction keeps the row under another key.

## Fix

A delete conflicts with the retraction of an insert that records an original key. Earlier formats record none, so their histories merge as they did.

## Attempts that failed

None.

## Cost

Reading the amendments of a row with a retracted insert or delete also reads that write. This was not measured.

## Tests

The script, `delete_under_the_new_key_conflicts_with_the_undoing_of_the_key_update`, and the oracle of the history simulation.
