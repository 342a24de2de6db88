# A late commit renumbered a row that a migration inserts

## Who found it

A tester of the fixes in migrations, a model.

## How it showed

A migration inserted the label `bug`, whose content key was held by a row that had been renamed to `defect`. After a late delete
of `defect`, its references belonged to `bug` (`late_delete_renumbers_seeded_row`), and an acknowledged delete of `bug` was
undone (`late_delete_restores_seeded_row`). `sync` exited with 0.

## Cause

The inserted row takes the first free ordinal, so the late delete moved it from ordinal 1 to ordinal 0. A constant has no
source in the lineage, and the check of redirects identified such a row by its key alone.

## Fix

A row without a source is redirected if its content is now stored under another ordinal. That also covers a late commit that
takes the key. A key that passes from a copy to an inserted row with other values is redirected for references.

## Attempts that failed

The first version selected the tables by the lineage map. An `INSERT` of constants has no transition there, so it found none.
The steps of the plan now tell.

## Cost

One range scan for each changed row without a source. No time was measured, and no format changes.

## Tests

`renumbering_of_a_seeded_row_conflicts` in `crates/client/tests/client/late_redirects.rs` runs three cases in both orders.
`late_insert_of_a_seeded_row_merges_with_a_reference` asserts that equal content still merges.
