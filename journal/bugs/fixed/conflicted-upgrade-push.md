# A push that failed with a conflict had published its migration

## Who found it

The tester of the core, a model.

## How it showed

`conflicted_upgrade_push_publishes_migration`. The author prepared rows with a commit, applied a migration that deletes
the others, and ran `push --upgrade`. Another commit had a cell conflict. The command reported it, but the remote had
switched on the unprepared rows and was empty.

## Cause

The commits before a migration go first, and their refusal was ignored, because a resolution at the newer version may
cover it.

## Fix

After a refusal the clone pulls before it goes on. An open conflict stops the command there, with nothing staged.

## Attempts that failed

None was built. Refusing the upgrade until the older commits are accepted alone would leave no way to publish it after
`resolve`, whose commit has the newer version.

## Cost

After a resolution, the remote still switches first and receives the commits as late ones in the same command. A reader
can see the unprepared rows in between.

## Tests

`crates/client/tests/client/refused_upgrades.rs`.
