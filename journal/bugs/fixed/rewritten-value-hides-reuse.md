# A migration that rewrote a UNIQUE value hid its reuse

## Who found it

It was a recorded cost of [an earlier fix](unique-reference-check.md).

## How it showed

A migration changed all logins to upper case, and two users then swapped theirs. A late grant for one passed to the other.

## Cause

An older write can have given the value to its holder under another spelling, so the check gave up whenever a commit from before the
migration was concurrent.

## Fix

It gives up only if the holder's source row has such a write, or if the holder has several sources. Even then it continues if the migration's result, which
includes all older writes, gives the holder another value.

## Attempts that failed

Taking the newer writes for all of them had reported equal late parents as conflicts. Migrating the row as the child's author had it was
rejected on paper, because its value can depend on other rows.

## Cost

One read of the source row's recent writes for each such holder. After such a write, the reuse is still missed if the migration's version is retired or its
result lacks the holder. A child can conflict falsely if an older write takes the value from its parent and a newer one gives it back.

## Tests

`late_child_conflicts_with_the_reuse_of_a_value_that_a_migration_rewrote` and `write_before_a_migration_does_not_hide_the_reuse_of_a_rewritten_value` in
crates/client/tests/client/reinserted_parents.rs, and the scripts migration/rewritten_unique_value_hides_its_reuse.sh and
migration/older_write_hides_reuse_of_rewritten_value.sh.
