# A repair by root left a store that the clone's owner could not use

## Who found it

The tester of the clients, a model.

## How it showed

After root had run `verify --repair` on a user's clone whose store was deleted, that user's commands failed.

## Cause

A store's files take the owner of its directory, and root created that directory.

## Fix

Root's repair is refused if the clone belongs to another user and a store's directory is absent. The hint is to run it as that user, or to create the
directory for them.

## Attempts that failed

None. Giving the new directory to the owner was not tried: the path comes from a state file that this user can write.

## Cost

Such a repair needs one more command.

## Tests

`repair_by_root_leaves_a_deleted_store_usable_for_the_owner_of_its_clone` in crates/cli/tests/cli/permissions.rs, and the script
clone/repair_by_root_locks_out_owner.sh. Both change the user only if root runs them.
