# One branch that the remote could not serve blocked the repair of all

## Who found it

The clone and operator reports, by models.

## How it showed

`clone/deleted_remote_branch_blocks_repair`, `retired_version_blocks_repair` and `retirement_blocks_repair_of_main`: after the store was lost, every command failed, including `branch -D`.

## Cause

The repair needed the exact state at each branch's last pulled entry from that branch's upstream, and failed as a whole.

## Fix

Each branch is restored by itself, from the first of these that works:

1. The state at its entry, from its upstream or any other remote branch that has the entry.
2. The remote's state at the upgrade, if the branch has migrated and the older version is retired or irreproducible.
3. No state. The branch keeps its own entries and its schema, so it can be pushed, merged and deleted. `verify --repair` tries it again and names it.

An unavailable remote still fails the whole download and changes nothing.

## Attempts that failed

At first a branch without commits became an empty placeholder that `verify` accepted, so the repair reported success and never tried it again. `verify` now reports it.

## Cost

A branch that cannot be restored costs one request for each remote branch in each repair. Its uncommitted changes of synced tables stay unrecoverable, because their old values are gone.

## Tests

`storage/repairs.rs`: a deleted remote branch, a retired version, and a remote that was restored without the clone's entry.

## Later

A current branch at a retired version [could not migrate either](damaged-clone-at-retired-version.md).
