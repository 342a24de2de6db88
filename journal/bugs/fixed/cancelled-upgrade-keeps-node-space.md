# A node never freed the build of a cancelled upgrade

## Who found it

The independent check of rollouts at the limits, by a model.

## How it showed

`storage/node_keeps_builds_of_cancelled_upgrades`: 6.2 times the size after six upgrades. `storage/cancelled_upgrade_leaves_node_disk_full`: the node kept refusing bulk pushes.

## Cause

A build counts as live, and nothing requested a collection when it was dropped.

## Fix

The removal of an upgrade's files requests a collection. That alone did not fix the second script: each repetition of the refused push counted as an upload, and uploads postpone a collection for up to an hour. They no longer do so on a disk that refuses them.

## Cost

One collection after each upgrade.

## Tests

The two scripts.
