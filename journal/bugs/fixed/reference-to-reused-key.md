# A child referred to whichever row had its key in the end

## Who found it

The testers of the fix for key updates, which are models.

## How it showed

`child_of_retracted_key_shift_changes_parent` and `child_of_moved_row_attaches_to_other_row`: a note changed its parent without a
conflict. So did a child that was concurrent with an exchange of keys, or that a revert restored after one.

## Cause

The foreign key check sees only whether some row has the key.

## Fix

`merge/references.rs` reports a `foreign_key` conflict if the newest write of a reference is concurrent with a key update of its
parent, or saw one that has been undone. It also does if the parent left its content key to a row with other content.
A side wins by retracting the reference or the key update, and `--sql` can assign the new key.

## Attempts that failed

None.

## Cost

Each merge of a schema with foreign keys makes one more timeline lookup. After a key update or an amendment in a referenced
table, it makes several for each written child. This was not measured.

## Tests

`crates/client/tests/client/former_keys.rs`, `oracle/reference.rs` of the simulation (key updates only), and the two scripts.
