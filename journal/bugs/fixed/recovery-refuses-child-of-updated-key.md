# `ours` was refused for a lost child of a parent with a new key

## Who found it

A model that tested the latest fixes.

## How it showed

`remote/ours_in_recovery_refuses_lost_child_of_updated_key`: after `ours` had supplied the child, a false conflict refused both sides.

## Cause

The check of a finished resolution identifies each side's parent by that side's ancestors. Behind a graft, those lack the key update.

## Fix

In a merge that spans a graft, the incoming side's rows are no evidence that a child has another parent.

## Attempts that failed

None.

## Cost

In such a merge, the check relies on the authors of the reference and on the other side.

## Tests

The script, and `recent_clone_supplies_a_lost_child_of_a_key_that_an_older_part_has_updated` in crates/client/tests/client/recovered_rows.rs.
