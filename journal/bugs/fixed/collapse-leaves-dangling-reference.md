# COLLAPSE published a violated foreign key

## Who found it

The migration report, by a model.

## How it showed

`migration/collapse_leaves_dangling_reference`. Two comments collapsed with their issues, and a reaction still referred to the
dropped one by its UNIQUE slug. The migration was published, and `verify` failed in every clone.

## Cause

Only the children of the rekeyed table were marked for verification, not those of the tables that collapsed with it.

## Fix

Every step that keeps one of several rows with a key marks the tables that refer to it by another key. `REKEY`, its rewritten
children and `REPLACE` now share `verify_unique_key_children`.

## Attempts that failed

None.

## Cost

One verification of each such table. It was not timed.

## Tests

`collapsing_a_child_that_others_refer_to_by_a_unique_key_fails` in `migrate/tests/migrate/references.rs`.
