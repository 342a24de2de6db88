# A migration that rewrote a UNIQUE value hid its reuse

## Who found it

It was a recorded cost of [an earlier fix](bug-unique-reference-check.md).

## How it showed

A migration changed all logins to upper case, and two users then swapped theirs. A late grant for one passed to the other.

## Cause

An older write can have given the value to its holder under another spelling, so the check gave up whenever a commit from before the
migration was concurrent.

## Fix

It gives up only if the holder's source row has such a write, or if the holder has several sources.

## Attempts that failed

Taking the newer writes for all of them had reported equal late parents as conflicts. Migrating the row as the child's author had it was
rejected on paper, because its value can depend on other rows.

## Cost

One read of the source row's recent writes for each such holder. The reuse is still missed if any cell of that row was written concurrently
before the migration.

## Tests

`late_child_conflicts_with_the_reuse_of_a_value_that_a_migration_rewrote` in crates/client/tests/client/reinserted_parents.rs, and the
script migration/rewritten_unique_value_hides_its_reuse.sh. migration/older_write_hides_reuse_of_rewritten_value.sh is an expected failure.
