# A conversion's map of one column redirected or erased references

## Who found it

The migration report, by a model.

## How it showed

- `migration/using_reattaches_composite_reference`: after `ALTER number TYPE TEXT USING code` on the key `(project, number)`,
  a comment belonged to another issue.
- `migration/using_nulls_partial_reference`: a child whose composite reference had a NULL in another column lost its own value.

## Cause

`USING` and `REKEY` convert referring columns through a map from the old to the new values of one column. In a composite
key one old value can get several new ones, and the map kept the smallest. A comment said that the foreign key's verification
would then fail, but it passes whenever the wrong value is another parent's key. A value that the map lacks gave NULL, and a
partly NULL reference needs no parent, so nothing verified it.

## Fix

A new kind of step rejects the rows that meet a condition, also when a late commit brings them. One such step compares each
direct child's mapped value with its own parent's. Another rejects a non-NULL value that the map lacks, in `REKEY` too
(`compile/references.rs`). The errors name the rows and another way to write the change. The conditions are exact, so a published
migration that was correct stays reproducible.

## Attempts that failed

None was built. Failing whenever the map is ambiguous would also fail published migrations whose children were all right. A map
for each foreign key along a chain would convert the ambiguous case instead of refusing it, but is much more code for a rare use.

## Cost

One more scan of a child table, only for a composite foreign key. It was not timed.

## Tests

`using_that_splits_a_referenced_value_fails` and `a_partly_null_reference_without_a_new_value_fails` in
`migrate/tests/migrate/references.rs`.
