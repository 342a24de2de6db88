# A row returned to its former key without its children

## Who found it

The testers of the fix for key updates, which are models.

## How it showed

`losing_delete_after_key_update_drops_children`: `ours` restored a row whose key was updated before it was deleted. Its notes stayed deleted.

## Cause

The delete was a write to the new key, which no conflict named. It stood, and so did its cascade.

## Fix

Retracting the insert of a key update also retracts the loser's next delete of that key (`list_deletes_of_new_key`).

## Attempts that failed

None.

## Cost

One lookup for each retracted key update in a referenced table.

## Tests

`crates/client/tests/client/former_keys.rs` and the script.
