# A reused UNIQUE value redirected a concurrent child

## Who found it

The tester of the core, a model, gave the lead.

## How it showed

One clone gave a referenced UNIQUE value to another row while a second clone added a child of the first row. Nothing in the merge
compared the two parents.

## Cause

The check for reused keys covered only foreign keys that refer to a primary key.

## Fix

For other foreign keys, the merge checks that the row which holds the value also held it for the author of the reference. A row
whose primary key was updated counts as the same row. An SQL resolution that frees the value leaves its children to the other row.

## Attempts that failed

Earlier versions had three false conflicts: a NULL value counted as a reference; an equal concurrent write of the value hid the
earlier one that the author had; and a parent that took the key of another row counted as that row.

## Cost

If a foreign key refers to a UNIQUE value, a merge of concurrent commits reads the recent writes of the parent for each incoming
parent and child. The time was not measured.

## Tests

`child_conflicts_with_the_reuse_of_its_unique_value` and the tests after it in
crates/client/tests/client/replaced_parents.rs.
