# Undoing the move of a parent retracted an unrelated update

## Who found it

The command model, with seeds 965 and 1030.

## How it showed

A late edit of a title moved an issue, and a new comment on its old key won the conflict. The other clone's increment of that issue was lost too.

## Cause

Only the loser's updates since the last migration that copied or rekeyed the row were candidates for the move. If the title
preceded a table split, the first round retracted the later updates instead.

## Fix

All older updates of the parent are candidates. The existing search selects those that changed its key.

## Attempts that failed

None.

## Cost

None.

## Tests

`undone_move_of_a_parent_keeps_an_increment_after_a_table_split` in `crates/client/tests/client/migrated_reinserts.rs`, and the script
`migration/undone_move_retracts_increment_after_split`.
