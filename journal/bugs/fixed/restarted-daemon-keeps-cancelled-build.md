# A store kept the result of a cancelled upgrade after its daemon had restarted

## Who found it

The independent check of migrations, by a model.

## How it showed

`storage/restarted_daemon_keeps_cancelled_build`: after `remote cancel-upgrade` and `gc`, the store still held the rekeyed table.

## Cause

A daemon releases only a result that it has built, because a clone may have computed the same one for itself. It kept that fact in memory. A daemon that started after the cancellation did not learn of the result at all.

## Fix

A hint file for each branch names the target that a daemon has started. A new daemon compares it with its first reply, and releases the result and the checkpoints unless the remote has staged or published that version.

## Attempts that failed

None.

## Cost

One small file that is never synced. If it is lost, the result stays until the clones pass its version.

## Tests

The script, and `daemon_releases_the_result_of_an_upgrade_that_was_cancelled_while_none_ran`.
