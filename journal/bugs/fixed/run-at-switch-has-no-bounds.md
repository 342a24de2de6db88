# The leader's run at a switch ignored cancellation and free space

## Who found it

The tester of rollouts at the limits, a model.

## How it showed

After `remote cancel-upgrade`, the branch's pushes stayed held until the recomputation had ended. On a short disk, the check of a type change without `USING` filled the leader's disk and then each successor's, which stopped all databases.

## Cause

The coordinator runs a migration itself for a recomputed step and for a strict conversion. Its context had neither the build's cancellation flag nor the reserve of free space, and it repeated a failed run every 100 ms.

## Fix

That context now has both. A run that does not fit ends the upgrade with `disk_full`, because it has no checkpoints and a retry would write the same garbage again.

## Attempts that failed

None.

## Cost

The administrator must free space and repeat `push --upgrade`, and the nodes then build the version again.

## Tests

`remote/cancelled_switch_keeps_holding_pushes` and `storage/switch_of_type_change_fills_node_disk`.
