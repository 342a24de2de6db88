# Merge rules gave a reference a parent that nobody had written

## Who found it

The independent check of merges, by a model.

## How it showed

`merge/equal_inserts_merge_into_third_parent` joined (1, 9) and (2, 1) into (2, 9). `merge/summed_reference_leads_to_third_parent` added 2 and 3 into 4.
In `merge/action_overwrites_reference_of_equal_insert`, a `SET NULL` overwrote the parent of a joined insert.

## Cause

The guard left out inserts, although they may differ in columns with a rule. It also took a sum that no update had written for a value that a migration had converted.

## Fix

A joined insert is an assignment of its referring columns with a rule. A `MERGE SUM` column must have the value that one author wrote.

## Attempts that failed

None.

## Cost

If a foreign key has a column with a rule, a merge of concurrent commits reads the history of each inserted child once more. Other schemas do no
more work. It was not timed.

## Tests

The scripts, and the [generator of references](../../../crates/client/tests/client/model/composite_references.rs).
