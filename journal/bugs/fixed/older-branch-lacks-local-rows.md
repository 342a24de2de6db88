# A local table read as empty on a branch of an older version

## Who found it

The model that fixed [local rows lost with branches](local-rows-lost-with-branches.md) left it as a limit.

## How it showed

`migration/older_branch_lacks_local_rows`: after a switch to a version that the clone never had, a local table that a later
migration wrote had neither the clone's rows nor those that the earlier migrations insert. No error was shown.

## Cause

No migration runs backwards, so the switch copied only tables whose cells no step wrote, and left out the others.

## Fix

`upgrade/older_local_tables.rs` computes the tables of a new clone at both versions. The difference between the newer ones and the
clone's is its own writes, which are applied to the older ones. That is possible if the migration only added columns, filled
those, deleted rows or inserted constants. Otherwise the switch is refused and names the table. So it is if the result violates
an older constraint, or if the migration would fail on it, because it is the base of a later merge.

## Attempts that failed

None was built. Keeping each migration's input was rejected on paper, because it does not have the writes of the newer version.

## Cost

The refusal: such a branch needs another clone while the table has rows of its own. A switch across a statement that reads a synced
table downloads that version. It was not timed.

## Tests

`an_older_branch_has_the_own_writes_to_a_local_table_that_a_migration_wrote` and
`a_switch_to_an_older_branch_is_refused_if_local_writes_cannot_be_converted` in `client/tests/client/migrations/local_tables.rs`.
