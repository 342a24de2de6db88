# Root left files in a user's clone that the user could not read

## Who found it

The model tester of the operator's tools.

## How it showed

`clone/conversion_by_root_leaves_unreadable_files`: after root had run `status` in a clone of 0.1.0, its owner's `chmod -R` and `cp -a` failed.

## Cause

Only the files of a store took the owner of their directory. `sentinel` and `liveness` are outside it.

## Fix

If root creates one of the two, it gets the permissions of the clone's state file.

## Attempts that failed

None.

## Cost

None.

## Tests

The script, and `files_that_root_adds_to_a_clone_of_an_earlier_release_belong_to_its_owner` in crates/cli/tests/cli/permissions.rs.
Both change the user only if root runs them.
