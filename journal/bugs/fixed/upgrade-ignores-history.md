# An upgrade was published on a remote with another history

## Who found it

The cluster report and the operator report, by models.

## How it showed

`remote/upgrade_is_pushed_despite_history_mismatch`. After a restore, `push --upgrade` failed with `history_mismatch`,
but had already run its migration on the old rows. It deleted a row that a lost commit had marked as kept.

## Cause

`StartUpgrade` named neither the database ID nor an entry. Only the push that followed it did.

## Fix

The request names both, and the leader checks them before it stages anything. The fence of the request covers a
replacement of the database after that check.

## Attempts that failed

None.

## Cost

Not measured; it is one lookup. The request changed with protocol version 3.

## Tests

`upgrade_needs_the_history_of_its_sender` in `crates/server/tests/remote/delayed_changes.rs`.
