# A child that a later file rekeys made every late update of its parent conflict

## Who found it

The oracle report, by a model.

## How it showed

`migration/child_rekeyed_in_later_file_conflicts`: two `REKEY` statements merged in one file, and were a `migration` conflict in two.

## Cause

A row may follow a parent that moved. The parent was sought at the version before the checked migration, where it already has different keys
in the two states.

## Fix

The parents of the row's sources at older versions count too.

## Attempts that failed

None.

## Cost

None was measured.

## Tests

`child_that_a_later_migration_rekeys_moves_with_its_parent` in `client/tests/client/migrated_deletes.rs`. The oracle of the history
simulation had the same rule, and demanded this conflict for seed 1398. It now follows older copies too.
