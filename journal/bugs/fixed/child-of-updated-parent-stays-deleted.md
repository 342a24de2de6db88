# A cascaded child did not return if its other parent had a new key

## Who found it

The model test, whose failure a model confirmed on the binary.

## How it showed

One side deleted an issue and then changed the key of a user who watched it. The delete lost, and the watch stayed deleted.

## Cause

A child returns only if all of its parents exist, and they were looked up by the values that the child had.

## Fix

A parent also exists if the losing side has only updated its key or its referenced value. The child returns and takes the `ON
UPDATE` action, or follows the parent if there is none.

## Attempts that failed

None.

## Cost

The log is searched for each missing parent of a deleted child, only in resolutions.

## Tests

`restored_child_follows_its_other_parent_to_new_referenced_values` in crates/client/tests/client/resolution_actions.rs, and the
script merge/restored_parent_lacks_child_of_rekeyed_parent.sh.
