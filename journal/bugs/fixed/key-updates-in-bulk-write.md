# Key updates inside a bulk write merged as plain writes

## Who found it

The testers of the fix for key updates, which are models.

## How it showed

`key_swap_in_bulk_write_takes_update`: two rows exchanged their keys in a commit of 12,000 rows, and a concurrent update changed
the wrong one.

## Cause

A bulk write had one list of marks for all of its rows. Marking them all made a resolution retract 12,000 unrelated updates, so a
few key updates were not marked at all.

## Fix

A bulk write has a tree of the keys of its key updates (`changeset/key_updates.rs`), and each row gets the kind that a listed write
would have. An amendment of such a write has the timeline record `H`, so the released record `D` keeps its encoding.

## Attempts that failed

Two designs were rejected on paper. A list in place of the tree would be decoded once for each row of the bulk write. A separate
commit for the key updates would part them from their foreign key actions, which a resolution finds within one commit.

## Cost

One more tree for such a commit, and one more timeline lookup for each evaluated row. Neither was measured. The tag 3 of a bulk write needs protocol 3.

## Tests

`crates/client/tests/client/former_keys.rs` and the script.
