# A mirror that was copied before the node's check of a migration blocked every sync

## Who found it

`old_clones_upgrade_from_their_own_files`, which failed in 15 of 32 runs when 16 copies ran at once on a busy machine.

## How it showed

Each `sync` failed with "migration 2 accepts no late write", without a hint, and kept nothing on a branch.

## Cause

After its upgrade, a node computes the migrations of an earlier release again in the background. A mirror that was copied before that check had
no mark. The clone looked for undeliverable commits in the unmarked mirror and found none, and the merge then made the check itself and failed.

## Fix

On that error the clone checks the mirror's runs, keeps the undeliverable commits on a branch as usual, and merges into the checked copy.

## Attempts that failed

None.

## Cost

In that case the clone computes the migration twice more.

## Tests

The same test, which then passed in 32 of 32 such runs. It reaches this path only if the clone is faster than the node's check.
