# A child that a resolution did not have passed to the winning insert

## Who found it

The tester of the core, a model.

## How it showed

Two clones inserted different rows with one key. A child of the losing row referred to the winning row afterwards if it was
uncommitted, on another branch or in a third clone.

## Cause

Only the resolution looked for children, among the commits that it merged. Later merges checked only that the key existed.

## Fix

The merge reports a `foreign_key` conflict if the author of a reference had an insert that a concurrent commit retracted or
superseded, and did not have the different insert that holds the key. A resolution that writes values of its own makes one
row of both, and keeps all children. The oracle has the same rule. References that a remote has already accepted stand.

## Attempts that failed

None.

## Cost

A commit with a resolving write gets an `F` record in the timeline, so concurrent merges check the references to its tables.

## Tests

crates/client/tests/client/replaced_parents.rs, and the scripts merge/uncommitted_child_of_losing_insert_changes_parent.sh and
merge/child_of_overridden_insert_changes_parent.sh.
